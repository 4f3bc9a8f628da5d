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
	} else {
		identity.generation = readGeneration(path)
	}
	return identity, nil
}

// getVersionRequest is FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS only in its type.
const getVersionRequest = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8

// readGeneration returns the number that distinguishes the files which have had one inode number, or else 0.
func readGeneration(path string) uint64 {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(descriptor) }()
	generation, _ := unix.IoctlGetInt(descriptor, getVersionRequest)
	return uint64(generation)
}

func toNanoseconds(timestamp unix.StatxTimestamp) int64 {
	return time.Unix(timestamp.Sec, int64(timestamp.Nsec)).UnixNano()
}
