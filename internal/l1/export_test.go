package l1

var (
	GameArtifact     = gameArtifact
	GuardianArtifact = guardianArtifact
	VaultArtifact    = vaultArtifact
)
