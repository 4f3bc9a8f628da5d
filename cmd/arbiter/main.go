// Command arbiter runs the services of a deployment, and is their command-line client.
package main

import (
	"github.com/urfave/cli/v3"

	"arbiter/internal/agent/monitor"
	"arbiter/internal/agent/proposer"
	"arbiter/internal/executor"
	"arbiter/internal/finalizer"
	"arbiter/internal/node"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/relayer"
	"arbiter/internal/sealer"
)

func main() { cliutil.Main(newRootCommand()) }

func newRootCommand() *cli.Command {
	root := &cli.Command{Name: "arbiter", Usage: "settle each rollup epoch to its one correct state root"}
	addCommands(root, "Set-up", []*cli.Command{
		newDevnetCommand(),
		newInitCommand(),
		newJoinCommand(),
		newKeysCommand(),
		newListSettingsCommand(),
	})
	addCommands(root, "Services", []*cli.Command{
		cliutil.NewServiceCommand("node", "run a replica and its public API", node.DefaultConfig, node.Run),
		newRollupCommand(),
		cliutil.NewServiceCommand("sealer", "seal each finalized epoch of an existing OP Stack chain",
			sealer.DefaultConfig, sealer.Run),
		cliutil.NewServiceCommand("executor", "check segments and sign receipts for provers",
			executor.DefaultConfig, executor.Run),
		newWorkerCommand(),
		cliutil.NewServiceCommand("proposer", "back the correct claim of every sealed epoch", proposer.DefaultConfig,
			proposer.Run),
		newProverCommand(),
		cliutil.NewServiceCommand("monitor", "check the arbiter against a rollup node and raise alerts",
			monitor.DefaultConfig, monitor.Run),
		newBridgeCommand(),
		cliutil.NewServiceCommand("relayer", "send roots and payouts to L1", relayer.DefaultConfig, relayer.Run),
		cliutil.NewServiceCommand("finalizer", "prove and finalize every withdrawal on L1",
			finalizer.DefaultConfig, finalizer.Run),
	})
	addCommands(root, "Client", []*cli.Command{
		newStatusCommand(),
		newRootsCommand(),
		newClaimsCommand(),
		newAccountCommand(),
		newLedgerCommand(),
		newDepositCommand(),
		newProposeCommand(),
		newWithdrawCommand(),
		newWithdrawalCommand(),
		newL1Command(),
	})
	addCommands(root, "Operation", []*cli.Command{
		newApplyCommand(),
		newMemberCommand(),
		newWorkersCommand(),
		newTimelineCommand(),
		newGovernanceCommand(),
		newCertificateCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newAuditCommand(),
	})
	return root
}

func addCommands(root *cli.Command, category string, commands []*cli.Command) {
	for _, command := range commands {
		command.Category = category
	}
	root.Commands = append(root.Commands, commands...)
}
