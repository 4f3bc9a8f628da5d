package datadir

import (
	"time"

	"golang.org/x/sys/unix"
)

func readIdentity(path string) (fileIdentity, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_CTIME|unix.STATX_BTIME, &stat); err != nil {
		return fileIdentity{}, err
	}
	identity := fileIdentity{inode: stat.Ino, changeTimeNs: toNanoseconds(stat.Ctime)}
	if stat.Mask&unix.STATX_BTIME != 0 {
		identity.birthTimeNs = toNanoseconds(stat.Btime)
	}
	return identity, nil
}

func toNanoseconds(timestamp unix.StatxTimestamp) int64 {
	return time.Unix(timestamp.Sec, int64(timestamp.Nsec)).UnixNano()
}
