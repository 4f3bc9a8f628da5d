package deployment

import (
	"fmt"
	"os"
	"path/filepath"

	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/platform/datadir"
)

// retiredListName is the file in a host's directory that names the instances which deploy/systemd/install stops.
const retiredListName = "retired.txt"

func (d *Deployment) getRetiredDirectory(instance *Instance) string {
	return filepath.Join(d.Directory, retiredName, instance.Name)
}

// saveRetiredNames writes the list of each host that has a retired instance.
func (d *Deployment) saveRetiredNames() error {
	lists := map[string][]byte{}
	for _, instance := range d.RetiredInstances {
		if instance.Host != Loopback {
			lists[instance.Host] = fmt.Appendln(lists[instance.Host], instance.Name)
		}
	}
	for host, list := range lists {
		directory := filepath.Join(d.Directory, hostsName, host)
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		if err := atomicfile.Write(filepath.Join(directory, retiredListName), list, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// moveRetiredDirectories takes each retired instance out of its host's directory, so that it is never installed again.
// One that is running there stays until a later change, because its group may need its vote in order to remove it.
func (d *Deployment) moveRetiredDirectories() error {
	for _, instance := range d.RetiredInstances {
		target := d.getRetiredDirectory(instance)
		if instance.Directory == target || !pathExists(instance.Directory) {
			continue
		}
		if err := os.MkdirAll(filepath.Dir(target), 0o700); err != nil {
			return err
		}
		isRunning, err := datadir.IsLocked(instance.GetDataDirectory())
		if err != nil {
			return err
		}
		if isRunning {
			continue
		}
		if err := os.Rename(instance.Directory, target); err != nil {
			return err
		}
		instance.Directory = target
	}
	return nil
}

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
