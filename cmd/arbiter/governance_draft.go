package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/ops/governance"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// parameterFlag is a flag of governance draft, with the edit that it makes if it is set.
type parameterFlag struct {
	cli.Flag
	applyTo func(*governance.Parameters)
}

func newValueFlag[T any, Pointer interface {
	*T
	UnmarshalText(text []byte) error
}](name, usage string, getField func(*governance.Parameters) *T) parameterFlag {
	value := new(T)
	return parameterFlag{
		Flag:    cliutil.NewTextFlag(name, usage, Pointer(value)),
		applyTo: func(p *governance.Parameters) { *getField(p) = *value },
	}
}

func newCountFlag(name, usage string, getField func(*governance.Parameters) *uint64) parameterFlag {
	var value uint64
	return parameterFlag{
		Flag:    &cli.Uint64Flag{Name: name, Usage: usage, Destination: &value, HideDefault: true},
		applyTo: func(p *governance.Parameters) { *getField(p) = value },
	}
}

// newRoleFlags returns --ROLE, which replaces a list, and --add-ROLE, which extends it.
func newRoleFlags(role string, getField func(*governance.Parameters) *[]protocol.Address) []parameterFlag {
	var replacement, added config.AddressList
	return []parameterFlag{{
		Flag: cliutil.NewTextFlag(role, "comma-separated `ADDRESSES` of all "+role+", or none", &replacement),
		applyTo: func(p *governance.Parameters) {
			*getField(p) = append([]protocol.Address{}, replacement.GetAddresses(nil)...)
		},
	}, {
		Flag: cliutil.NewTextFlag("add-"+role, "`ADDRESSES` to add to the "+role, &added),
		applyTo: func(p *governance.Parameters) {
			*getField(p) = protocol.AppendMissing(*getField(p), added.GetAddresses(nil)...)
		},
	}}
}

func newParameterFlags() []parameterFlag {
	type parameters = governance.Parameters
	type addresses = []protocol.Address
	return slices.Concat(
		[]parameterFlag{
			newValueFlag("window", "challenge window, a `DURATION`",
				func(p *parameters) *config.Duration { return &p.Window }),
			newValueFlag("fallback-window", "window of an unendorsed claim, a `DURATION`",
				func(p *parameters) *config.Duration { return &p.FallbackWindow }),
			newValueFlag("bond", "`AMOUNT` that a proposer needs",
				func(p *parameters) *config.Amount { return &p.Bond }),
			newCountFlag("max-extra-proposals", "`COUNT` of proposals beyond an identity's first in each epoch",
				func(p *parameters) *uint64 { return p.MaxExtraProposals }),
			newValueFlag("sequencer", "its `ADDRESS`", func(p *parameters) *protocol.Address { return &p.Sequencer }),
			newValueFlag("custodian", "its `ADDRESS`", func(p *parameters) *protocol.Address { return &p.Custodian }),
			newValueFlag("treasury", "its `ADDRESS`", func(p *parameters) *protocol.Address { return &p.Treasury }),
			newCountFlag("governor-threshold", "`COUNT` of governors that must sign an action",
				func(p *parameters) *uint64 { return &p.GovernorThreshold }),
		},
		newRoleFlags("governors", func(p *parameters) *addresses { return &p.Governors }),
		newRoleFlags("executors", func(p *parameters) *addresses { return &p.Executors }),
		newRoleFlags("vanguards", func(p *parameters) *addresses { return &p.Vanguards }),
		newRoleFlags("bridges", func(p *parameters) *addresses { return &p.Bridges }),
		newRoleFlags("monitors", func(p *parameters) *addresses { return &p.Monitors }),
		newRoleFlags("guardians", func(p *parameters) *addresses { return &p.Guardians }),
	)
}

// actionDraft holds the values of the flags of governance draft.
type actionDraft struct {
	parameterFlags []parameterFlag
	revokedKeys    config.AddressList
	keptKeys       config.AddressList
	signers        config.AddressList
}

func newGovernanceDraftCommand() *cli.Command {
	draft := &actionDraft{parameterFlags: newParameterFlags()}
	flags := []cli.Flag{
		newActionOutputFlag(),
		&cli.BoolFlag{
			Name:  "deployment",
			Usage: "approve the signers, roles and revocations that follow from init's changes to --network",
		},
		cliutil.NewTextFlag("revoke", "comma-separated `ADDRESSES` that lose every role at once", &draft.revokedKeys),
		cliutil.NewTextFlag("keep",
			"with --deployment: `ADDRESSES` that no local file holds, and that are not stolen", &draft.keptKeys),
		&cli.BoolFlag{
			Name:  "compromised",
			Usage: "with --revoke or --deployment: undo unresolved proofs, and add executors and vanguards at once",
		},
		&cli.BoolFlag{
			Name: "revoke-only", Usage: "with --revoke: don't repeat the pending changes that the revocation cancels",
		},
		cliutil.NewTextFlag("signers",
			"comma-separated `ADDRESSES` of all future voters; with --deployment, of those that stay", &draft.signers),
		&cli.StringSliceFlag{Name: "spent", Usage: "`HASH` of a withdrawal that another system has paid"},
		&cli.BoolFlag{
			Name: "without-vanguards", Usage: "remove all vanguards, and let any lone claim resolve after one window",
		},
	}
	for _, flag := range draft.parameterFlags {
		flags = append(flags, flag.Flag)
	}
	return &cli.Command{
		Name:        "draft",
		Usage:       "write new parameters, new signers or a revocation to a file for the governors to sign",
		Description: "A change keeps every parameter that no flag names, including what pending changes will set.",
		Flags:       cliutil.NewClientFlags(flags...),
		Action:      newDraftAction(draft.buildAction),
	}
}

func (d *actionDraft) buildAction(
	command *cli.Command, arbiter *client.Client, cluster *governance.Cluster,
) (*protocol.Governance, error) {
	if !command.Bool("deployment") {
		if command.IsSet("keep") {
			return nil, errors.New("--keep requires --deployment")
		}
		action, err := d.buildFromFlags(command, cluster)
		switch {
		case err != nil:
		case !command.Bool("revoke-only"):
			cluster.KeepPendingChanges(action)
		case action.Revoke == nil || action.Change != nil:
			err = errors.New("--revoke-only requires --revoke, and excludes each flag that needs a change")
		}
		return action, err
	}
	excluded := []string{"revoke-only", "spent", "without-vanguards"}
	for _, flag := range d.parameterFlags {
		excluded = append(excluded, flag.Names()[0])
	}
	reconciler, err := loadReconciler(command, arbiter)
	if err := cmp.Or(cliutil.RejectFlags(command, "--deployment", excluded...), err); err != nil {
		return nil, err
	}
	reconciler.KeysToRevoke = d.revokedKeys.GetAddresses(nil)
	reconciler.KeysToKeep = d.keptKeys.GetAddresses(nil)
	reconciler.RemainingSigners = protocol.AppendMissing(nil, d.signers.GetAddresses(nil)...)
	return reconciler.Draft(cluster, command.Bool("compromised"))
}

func (d *actionDraft) buildFromFlags(command *cli.Command, cluster *governance.Cluster) (*protocol.Governance, error) {
	signerSets, err := d.planSignerSets(command, cluster)
	if err != nil {
		return nil, err
	}
	action := &protocol.Governance{SignerSets: signerSets, WithoutVanguards: command.Bool("without-vanguards")}
	for _, text := range command.StringSlice("spent") {
		var hash protocol.Hash
		if err := hash.UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("--spent %q: %w", text, err)
		}
		action.SpentWithdrawals = append(action.SpentWithdrawals, hash)
	}
	isUnset := func(flag parameterFlag) bool { return !command.IsSet(flag.Names()[0]) }
	edits := slices.DeleteFunc(slices.Clone(d.parameterFlags), isUnset)
	delayedEdits := edits
	base := cluster.GetFutureParameters()
	switch {
	case command.IsSet("revoke"):
		action.Revoke, delayedEdits = d.buildRevocation(command.Bool("compromised"), edits)
		base = action.Revoke.ApplyTo(&base)
	case command.Bool("compromised"):
		return nil, errors.New("--compromised requires --revoke or --deployment")
	}
	hasOtherParts := action.Revoke != nil || len(action.SignerSets)+len(action.SpentWithdrawals) > 0
	if action.WithoutVanguards {
		base.Vanguards = nil
	} else if len(delayedEdits) == 0 && hasOtherParts {
		return action, nil
	}
	edited := governance.NewParameters(&base)
	for _, edit := range edits {
		edit.applyTo(&edited)
	}
	parameters, err := edited.ToProtocol()
	action.Change = &parameters
	return action, err
}

func (d *actionDraft) planSignerSets(command *cli.Command, cluster *governance.Cluster) ([]protocol.SignerSet, error) {
	if !command.IsSet("signers") {
		return nil, nil
	}
	target := d.signers.GetAddresses(nil)
	if protocol.AreSignersEqual(target, cluster.ListSigners()) {
		return cluster.PlanApprovalWithdrawal(target)
	}
	network, err := cliutil.LoadNetwork(command)
	if err != nil {
		return nil, err
	}
	return cluster.PlanSignerSets(target, network.Signers)
}

// buildRevocation also returns the edits that the revocation cannot make at once.
func (d *actionDraft) buildRevocation(
	isCompromised bool, edits []parameterFlag,
) (revocation *protocol.Revocation, remaining []parameterFlag) {
	var appointed governance.Parameters
	for _, edit := range edits {
		if name := edit.Names()[0]; isCompromised && (name == "add-executors" || name == "add-vanguards") {
			edit.applyTo(&appointed)
		} else {
			remaining = append(remaining, edit)
		}
	}
	return &protocol.Revocation{
		Keys: d.revokedKeys.GetAddresses(nil), Compromised: isCompromised,
		Executors: appointed.Executors, Vanguards: appointed.Vanguards,
	}, remaining
}

func newGovernanceCancelCommand() *cli.Command {
	return &cli.Command{
		Name:      "cancel",
		Usage:     "write the cancellation of a pending change to a file for the governors to sign",
		ArgsUsage: "NUMBER",
		Flags:     cliutil.NewClientFlags(newActionOutputFlag()),
		Action: newDraftAction(func(
			command *cli.Command, _ *client.Client, _ *governance.Cluster,
		) (*protocol.Governance, error) {
			number, err := strconv.ParseUint(command.Args().First(), 10, 64)
			if err != nil || number == 0 || command.NArg() != 1 {
				return nil, fmt.Errorf("got the arguments %q, expected the NUMBER of a pending change",
					command.Args().Slice())
			}
			return &protocol.Governance{Cancel: protocol.Uint64(number)}, nil
		}),
	}
}

func newActionOutputFlag() cli.Flag {
	return &cli.StringFlag{Name: "output", Usage: "new `FILE` for the action", Required: true, TakesFile: true}
}

// newDraftAction returns a command's action that writes the result of build to --output.
func newDraftAction(
	build func(*cli.Command, *client.Client, *governance.Cluster) (*protocol.Governance, error),
) cli.ActionFunc {
	return cliutil.WithClient(func(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
		cluster, err := governance.FetchCluster(ctx, arbiter)
		if err != nil {
			return err
		}
		network, err := cliutil.LoadNetwork(command)
		if err := cmp.Or(err, cluster.CheckCanDraft(network)); err != nil {
			return err
		}
		action, err := build(command, arbiter, cluster)
		if err != nil {
			return err
		}
		return writeDraft(command, cluster, action)
	})
}

// writeDraft writes and prints action, and the further actions that its revocation needs.
func writeDraft(command *cli.Command, cluster *governance.Cluster, action *protocol.Governance) error {
	draft, err := cluster.CreateDraft(command.String("output"), action, command.Bool("revoke-only"))
	if err != nil {
		return err
	}
	for _, warning := range draft.Warnings {
		fmt.Fprintln(command.Root().ErrWriter, "warning:", warning)
	}
	return cliutil.Print(command, action, func(table *cliutil.Table) {
		addActionRows(table, action.Number, cluster.DescribeDraft(action))
		table.AddRow("file", command.String("output"))
		table.AddRow("signatures needed", cluster.Rules.Parameters.GovernorThreshold)
		for index, followUp := range draft.FollowUps {
			table.AddRow()
			addActionRows(table, followUp.Number, governance.DescribeAction(followUp, &cluster.Rules.Parameters))
			table.AddRow("file", draft.FollowUpPaths[index])
		}
	})
}
