package deployment

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"arbiter/internal/platform/config"
)

// writeInheritedConfig gives a new instance the settings of an instance of previous. It adds a conflict to change for
// each edited setting that the new instance cannot take.
func (d *Deployment) writeInheritedConfig(instance *Instance, previous *Deployment, change *Change) error {
	source := previous.findSettingsSource(instance, change)
	if source == nil {
		if instance.Service != Node && previous.countInstances(instance.Service) > 0 {
			return fmt.Errorf("a new %s takes its settings from an existing one: copy that %s back into "+
				"its directory under %s", instance.Service, configName, d.Directory)
		}
		return d.writeConfig(instance, d.buildConfig(instance, previous.setL1URL(newTemplates(), instance)))
	}
	templates, err := loadTemplates(source)
	if err != nil {
		return err
	}
	var actual, generated, inherited table
	path, err := filepath.Rel(d.Directory, instance.GetConfigPath())
	err = errors.Join(err,
		convertTOML(templates.getConfig(source.Service), &actual),
		convertTOML(previous.selectListed(source).buildConfig(source, templates), &generated),
		convertTOML(d.buildConfig(instance, previous.setL1URL(templates, instance)), &inherited),
	)
	if err != nil {
		return err
	}
	for _, key := range source.copySharedKeys("", generated, actual, inherited) {
		change.Conflicts = append(change.Conflicts,
			fmt.Sprintf("%s: check %s, which is generated here, but has your own value in %s", path, key, source.Name))
	}
	if instance.Service == Node && instance.hasPublicTLS() {
		var network config.Network
		if err := decodeFile(d.GetNetworkPath(), &network); err != nil && !errors.Is(err, errConfigAbsent) {
			return err
		}
		if network.ArbiterCA != previous.selectListed(nil).getArbiterCA() {
			change.Conflicts = append(change.Conflicts,
				path+": put a certificate from the CA that your clients trust in rpc_tls")
		}
	}
	value := new(newTemplates()).getConfig(instance.Service)
	if err := convertTOML(inherited, value); err != nil {
		return err
	}
	return d.writeConfig(instance, value)
}

// findSettingsSource returns the instance that an added one replaces, or else the newest one of its service, preferably
// with an equal right to vote. It skips those whose configuration file is absent, and returns nil if none remains.
func (d *Deployment) findSettingsSource(added *Instance, change *Change) (source *Instance) {
	index := slices.Index(change.Added, added)
	for _, instance := range slices.Concat(d.RetiredInstances, d.Instances) {
		if instance.Service != added.Service || !pathExists(instance.GetConfigPath()) {
			continue
		}
		if index < len(change.Removed) && change.Removed[index].Name == instance.Name {
			return instance
		}
		if source == nil || instance.IsNonVoting == added.IsNonVoting || source.IsNonVoting != added.IsNonVoting {
			source = instance
		}
	}
	return source
}

// copySharedKeys compares the instance's generated and actual settings. It copies to target each edit that is right for
// every instance of the service, and returns the other edited keys. The file name of a rotated key is no edit.
func (i *Instance) copySharedKeys(prefix string, generated, actual, target table) (others []string) {
	for _, key := range slices.Sorted(maps.Keys(generated)) {
		generatedTable, isTable := generated[key].(table)
		actualTable, _ := actual[key].(table)
		targetTable, hasTable := target[key].(table)
		text, _ := actual[key].(string)
		switch {
		case reflect.DeepEqual(generated[key], actual[key]):
		case isTable && hasTable:
			others = append(others, i.copySharedKeys(prefix+key+".", generatedTable, actualTable, targetTable)...)
		case strings.HasSuffix(text, fmt.Sprintf("/%s/%v", i.Name, generated[key])): // The absolute form of the path.
		case key == "reward_address" || text == "" && (key == "arbiter_ca" || prefix+key == "sequencer.ca"):
			target[key] = text
		case (key == "keystore" || key == "password_file") && filepath.IsLocal(text):
		default:
			others = append(others, prefix+key)
		}
	}
	return others
}
