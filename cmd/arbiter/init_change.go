package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/reconcile"
	"arbiter/protocol"
)

// newChangeFlags returns the flags with which init changes an existing deployment. They exclude each other.
func newChangeFlags() []cli.Flag {
	const category = "Change the deployment in DIR (one at a time)"
	newFlag := func(name, usage string) cli.Flag {
		return &cli.StringFlag{Name: name, Usage: usage, Category: category, Config: cli.StringConfig{TrimSpace: true}}
	}
	var flags []cli.Flag
	for _, service := range deployment.Services {
		flags = append(flags, newFlag("add-"+string(service), fmt.Sprintf("add one more %s on `HOST`", service)))
	}
	return append(flags,
		newFlag("add-non-voting-node", "add a replica on `HOST` that only serves public traffic"),
		newFlag("remove", "remove the instance with this `NAME` from the configuration of all others"),
		newFlag("replace-host", "replace every instance of a lost or stolen host, given as `OLD=NEW`"),
		&cli.BoolFlag{
			Name: "replace-signers", Category: category,
			Usage: "give every replica a new key, in order to restore a lost cluster",
		},
		&cli.BoolFlag{
			Name: "upgrade", Category: category,
			Usage: "add the keys, certificates and settings that an earlier version did not generate",
		},
	)
}

func changeDeployment(ctx context.Context, command *cli.Command, flagName string, depositTotal protocol.Amount) error {
	request := strings.TrimSpace(fmt.Sprintf("init --%s %s", flagName, command.String(flagName)))
	if command.Bool("compromised") {
		request += " --compromised"
	}
	edit := func(staged *deployment.Deployment) (*deployment.Change, error) {
		externalKeys, err := readExternalKeys(ctx, command)
		if err == nil {
			err = staged.SetExternalKeys(externalKeys)
		}
		if err != nil {
			return nil, err
		}
		change, err := editDeployment(ctx, command, staged, flagName)
		if err != nil {
			return nil, err
		}
		return change, staged.CheckExternalKeys()
	}
	loaded, change, err := deployment.Edit(command.String("dir"), request, edit)
	if err != nil {
		return err
	}
	output := command.Root().ErrWriter
	if flagName == "upgrade" {
		if err := reconcile.RecordTrustedHistory(ctx, output, loaded, change, depositTotal); err != nil {
			printChangedFiles(output, change) // A repetition would not find these changes again.
			return err
		}
	}
	return printChange(command, loaded, change)
}

func editDeployment(
	ctx context.Context, command *cli.Command, staged *deployment.Deployment, flagName string,
) (*deployment.Change, error) {
	if err := registerRollupNode(command, staged, flagName); err != nil {
		return nil, err
	}
	if flagName == "replace-signers" {
		change, steps, err := staged.ReplaceSigners()
		if err == nil {
			change.Steps = steps
		}
		return change, err
	}
	change, err := applyChangeFlag(ctx, staged, flagName, command.String(flagName))
	if err == nil && command.Bool("compromised") {
		err = staged.MarkCompromised(change)
	}
	if err == nil {
		change.Steps = staged.ListSteps(change)
	}
	return change, err
}

// pinNewSigners completes the files in directory once every added replica votes.
func pinNewSigners(output io.Writer, directory string) error {
	loaded, err := deployment.Load(directory)
	if err != nil || !loaded.HasUnpinnedSigners() {
		return err
	}
	change, err := loaded.PinSigners()
	if err != nil {
		return fmt.Errorf("pin the new voters' signers: %w", err)
	}
	printChangedFiles(output, change)
	return nil
}

func printChangedFiles(output io.Writer, change *deployment.Change) {
	printList := func(title string, lines []string) {
		if len(lines) > 0 {
			fmt.Fprintf(output, "\n%s:\n  %s\n", title, strings.Join(lines, "\n  "))
		}
	}
	printList("Updated files", change.Updated)
	printList("Not updated, because the file is absent or has your own value; edit by hand", change.Conflicts)
}

func printChange(command *cli.Command, loaded *deployment.Deployment, change *deployment.Change) error {
	if err := printInstances(command, change.Added...); err != nil {
		return err
	}
	output := command.Root().ErrWriter
	printChangedFiles(output, change)
	fmt.Fprintf(output, "\nNext steps, in the directory %s:\n", loaded.Directory)
	for index, step := range change.Steps {
		fmt.Fprintf(output, "%d. %s.\n", index+1, step.Title)
		for _, line := range step.Commands {
			fmt.Fprintln(output, "    "+line)
		}
	}
	return nil
}

func applyChangeFlag(
	ctx context.Context, loaded *deployment.Deployment, flagName, value string,
) (*deployment.Change, error) {
	switch flagName {
	case "add-non-voting-node":
		return loaded.AddUnlistedNode(value, true)
	case "remove":
		return loaded.RemoveInstance(value)
	case "upgrade":
		return loaded.UpgradeRunning(ctx)
	case "replace-host":
		oldHost, newHost, isPair := strings.Cut(value, "=")
		if !isPair {
			return nil, fmt.Errorf("--replace-host is %q, expected OLD=NEW, such as a.example=d.example", value)
		}
		return loaded.ReplaceHost(oldHost, newHost)
	}
	return loaded.AddInstance(deployment.Service(strings.TrimPrefix(flagName, "add-")), value)
}
