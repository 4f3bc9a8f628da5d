package backup

import (
	"path/filepath"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/atomicfile"
	"arbiter/protocol"
)

// usedSignersName is the file in a deployment's directory that lists the signers of every restored cluster. A source
// from before a restore doesn't show that those keys have signed.
const usedSignersName = "restored-signers.json"

func getUsedSignersFile(d *deployment.Deployment) atomicfile.JSONFile[[]protocol.Address] {
	return atomicfile.JSONFile[[]protocol.Address](filepath.Join(d.Directory, usedSignersName))
}

func loadUsedSigners(options *RestoreOptions) ([]protocol.Address, error) {
	if options.Deployment == nil || options.HasNeverStarted {
		return nil, nil
	}
	return getUsedSignersFile(options.Deployment).LoadValue()
}

func saveUsedSigners(options *RestoreOptions) error {
	if options.Deployment == nil {
		return nil
	}
	file := getUsedSignersFile(options.Deployment)
	used, err := file.LoadValue()
	if err != nil {
		return err
	}
	return file.SaveValue(protocol.AppendMissing(used, listSigners(options.Members)...))
}
