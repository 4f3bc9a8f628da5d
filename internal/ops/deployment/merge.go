package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"arbiter/internal/platform/config"
)

var errConfigAbsent = errors.New("the file is absent")

// table is a decoded TOML table.
type table = map[string]any

// decodeFile is config.Load without its resolution of relative paths, for a file that will be written again.
func decodeFile(path string, target any) error {
	err := config.Decode(path, target)
	if errors.Is(err, fs.ErrNotExist) {
		return errConfigAbsent
	}
	return err
}

// loadTemplates returns the defaults, with an instance's configuration as the template of its service.
func loadTemplates(instance *Instance) (Templates, error) {
	templates := newTemplates()
	err := decodeFile(instance.GetConfigPath(), templates.getConfig(instance.Service))
	return templates, err
}

// selectListed returns the deployment from which the file of reader was generated, or network.toml if reader is nil.
// The result shares its instances with d, because buildConfig compares them by address.
func (d *Deployment) selectListed(reader *Instance) *Deployment {
	listed := new(*d)
	listed.Instances = slices.DeleteFunc(slices.Clone(d.Instances), func(instance *Instance) bool {
		return instance.IsUnlisted && (reader == nil || !reader.IsUnlisted || instance.getNumber() > reader.getNumber())
	})
	return listed
}

// updateConfigs brings network.toml, and the configuration of each instance that previous also has, up to date.
func (d *Deployment) updateConfigs(previous *Deployment, change *Change) error {
	for _, instance := range d.Instances {
		instance.IsUnlisted = false
		index := slices.IndexFunc(previous.Instances, func(other *Instance) bool { return other.Name == instance.Name })
		if index < 0 {
			continue
		}
		templates := newTemplates()
		merged := templates.getConfig(instance.Service)
		origin := previous.selectListed(previous.Instances[index])
		var before, after table
		err := errors.Join(convertTOML(origin.buildConfig(previous.Instances[index], newTemplates()), &before),
			convertTOML(d.buildConfig(instance, newTemplates()), &after))
		if err != nil {
			return err
		}
		if change.isUpgrade {
			for _, key := range addedKeys[instance.Service] {
				deleteEqualKey(before, after, key)
			}
		}
		save := func() error { return instance.saveConfig(merged) }
		if err := d.mergeFile(instance.GetConfigPath(), before, after, merged, save, change); err != nil {
			return err
		}
	}
	if err := d.updateWorkerDirectory(previous, change); err != nil {
		return err
	}
	var merged config.Network
	save := func() error { return d.saveNetwork(merged) }
	before := previous.selectListed(nil).GetNetwork()
	return d.mergeFile(d.GetNetworkPath(), before, d.GetNetwork(), &merged, save, change)
}

// mergeFile applies the difference between two generated values to a file, so that an operator's own settings survive.
// If the file changes, it decodes the result into merged and calls save.
func (d *Deployment) mergeFile(path string, before, after, merged any, save func() error, change *Change) error {
	var beforeTable, afterTable, actual table
	if err := errors.Join(convertTOML(before, &beforeTable), convertTOML(after, &afterTable)); err != nil {
		return err
	}
	if reflect.DeepEqual(beforeTable, afterTable) {
		return nil
	}
	name, err := filepath.Rel(d.Directory, path)
	if err != nil {
		return err
	}
	err = decodeFile(path, &actual)
	if err != nil && !errors.Is(err, errConfigAbsent) {
		return err
	}
	original := fmt.Sprint(actual) // Maps are printed in key order.
	for _, conflict := range mergeTables("", beforeTable, afterTable, actual, change.isUpgrade) {
		change.Conflicts = append(change.Conflicts, name+": "+conflict)
	}
	if fmt.Sprint(actual) == original {
		return nil
	}
	if err := convertTOML(actual, merged); err != nil {
		return err
	}
	change.Updated = append(change.Updated, name)
	return save()
}

// mergeTables changes each key of actual that differs between before and after, unless actual has a third value for it
// or is nil. A key that actual lacks has been deleted by the operator, except in an upgrade. It returns an instruction
// for each key that it left alone.
func mergeTables(prefix string, before, after, actual table, isUpgrade bool) (conflicts []string) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		beforeTable, _ := before[key].(table)
		afterTable, isTable := after[key].(table)
		actualTable, hasTable := actual[key].(table)
		_, isPresent := actual[key]
		switch {
		case reflect.DeepEqual(actual[key], after[key]):
		case isTable && hasTable:
			conflicts = append(conflicts,
				mergeTables(prefix+key+".", beforeTable, afterTable, actualTable, isUpgrade)...)
		case reflect.DeepEqual(before[key], after[key]):
		case actual == nil || (isPresent || !isUpgrade) && !reflect.DeepEqual(actual[key], before[key]):
			conflicts = append(conflicts, fmt.Sprintf("change %s from %v to %v", prefix+key, before[key], after[key]))
		case after[key] == nil:
			delete(actual, key)
		default:
			actual[key] = after[key]
		}
	}
	return conflicts
}

func convertTOML(source, target any) error {
	encoded, err := toml.Marshal(source)
	if err != nil {
		return err
	}
	return toml.Unmarshal(encoded, target)
}
