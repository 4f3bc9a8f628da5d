//go:build !linux

package datadir

import "golang.org/x/sys/unix"

func readIdentity(path string) (fileIdentity, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fileIdentity{inode: stat.Ino, changeTimeNs: stat.Ctim.Nano(), birthTimeNs: max(stat.Btim.Nano(), 0)}, err
}
