package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"arbiter/internal/platform/config"
)

// A devnet owns one block of consecutive ports. The blocks lie below the ephemeral range, so that no outgoing
// connection
// takes the port of a stopped process. A listener on a block's first port is the lock that excludes other devnets.
const (
	firstBlockPort = 10000
	portsPerBlock  = 100
	// blockCount keeps the ports below 16384, where the ephemeral range starts on some hosts.
	blockCount = 63
)

// portReuseTimeout is the time that the children of a killed devnet get to exit.
const portReuseTimeout = time.Second

// reserveAnyBlock locks a random free block and returns its first port.
func reserveAnyBlock() (lock net.Listener, lockPort int, err error) {
	for _, index := range rand.Perm(blockCount) {
		lockPort = firstBlockPort + index*portsPerBlock
		lock, err = reserveBlock(lockPort)
		if err == nil {
			return lock, lockPort, nil
		}
	}
	return nil, 0, fmt.Errorf("no block of %d loopback ports is free: %w", portsPerBlock, err)
}

// reserveBlock locks the block that starts at lockPort, if all of its ports are free.
func reserveBlock(lockPort int) (net.Listener, error) {
	lock, err := listenOnLoopback(lockPort)
	if err != nil {
		return nil, err
	}
	for port := lockPort + 1; port < lockPort+portsPerBlock; port++ {
		probe, err := listenOnLoopback(port)
		if err != nil {
			lock.Close()
			return nil, err
		}
		probe.Close()
	}
	return lock, nil
}

func listenOnLoopback(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
}

// reserveOwnBlock locks the block of a resumed deployment.
func (d *Devnet) reserveOwnBlock() (err error) {
	if err := d.checkPorts(); err != nil {
		return err
	}
	d.portLock, err = reserveUsedBlock(d.Directory, d.BasePort-1)
	return err
}

// reserveUsedBlock locks the block that the processes of directory have used before.
func reserveUsedBlock(directory string, lockPort int) (lock net.Listener, err error) {
	for start := time.Now(); time.Since(start) < portReuseTimeout; time.Sleep(pollInterval) {
		lock, err = reserveBlock(lockPort)
		if err == nil {
			return lock, nil
		}
	}
	const format = "resume %s: it is already running, or another process has one of its ports: %w"
	return nil, fmt.Errorf(format, directory, err)
}

// checkPorts returns an error unless every instance listens on loopback, within one block.
func (d *Devnet) checkPorts() error {
	for _, instance := range d.Instances {
		if !net.ParseIP(instance.Host).IsLoopback() {
			return fmt.Errorf("%s is not a devnet: %s is on host %s", d.Directory, instance.Name, instance.Host)
		}
		if err := config.CheckRange("port count", d.CountPorts(instance.Host), 1, portsPerBlock-1); err != nil {
			return err
		}
	}
	return nil
}
