package backup

import "arbiter/protocol"

// loadUsedSigners returns the keys that may have signed since the source: those of earlier restores, and those that an
// action in history has approved.
func loadUsedSigners(options *RestoreOptions, history []protocol.GovernanceRecord) ([]protocol.Address, error) {
	if options.HasNeverStarted {
		return nil, nil
	}
	var used []protocol.Address
	for index := range history {
		for _, set := range history[index].SignerSets {
			used = protocol.AppendMissing(used, set.Signers...)
		}
	}
	if options.Deployment == nil {
		return used, nil
	}
	// No record need have the approval. A vault demands new keys for all replicas, so this refuses no valid restore.
	if options.Domain.Vault != nil {
		used = protocol.AppendMissing(used, options.Deployment.ListUnreplacedSigners()...)
	}
	restored, err := options.Deployment.GetUsedSignersFile().LoadValue()
	return protocol.AppendMissing(used, restored...), err
}

func saveUsedSigners(options *RestoreOptions) error {
	if options.Deployment == nil {
		return nil
	}
	file := options.Deployment.GetUsedSignersFile()
	used, err := file.LoadValue()
	if err != nil {
		return err
	}
	return file.SaveValue(protocol.AppendMissing(used, listSigners(options.Members)...))
}
