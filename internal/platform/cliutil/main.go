// Package cliutil holds the conventions that all commands share: environment variables, common flags and output.
package cliutil

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"

	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/service"
)

// Main runs root with the process's arguments. On an error it prints the error and exits with status 1.
// The first SIGINT or SIGTERM cancels the command's context, and the second terminates the process.
func Main(root *cli.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := Run(ctx, root, os.Args); err != nil {
		_, _ = fmt.Fprintf(service.Stderr, "%s: %v\n", root.Name, err)
		service.Stderr.Flush()
		os.Exit(1)
	}
}

// Run runs root with --version and shell completion, and lets every flag read the variable ARBITER_<FLAG>.
// A command without ArgsUsage rejects positional arguments that it does not declare.
func Run(ctx context.Context, root *cli.Command, arguments []string) error {
	root.Version = service.GetVersion()
	root.EnableShellCompletion = true
	root.ConfigureShellCompletionCommand = func(completion *cli.Command) { completion.Hidden = false }
	root.ExitErrHandler = func(context.Context, *cli.Command, error) {}
	applyConventions(root)
	return root.Run(ctx, arguments)
}

func applyConventions(command *cli.Command) {
	command.OnUsageError = func(_ context.Context, failed *cli.Command, err error, _ bool) error {
		return newUsageError(failed, err)
	}
	for index := range command.Flags {
		flag := replaceNumberParser(command.Flags[index])
		command.Flags[index] = flag
		rejectConflictingValues(flag)
		getFlagField(flag, "Sources").Set(reflect.ValueOf(cli.EnvVars(getVariableName(flag.Names()[0]))))
	}
	for _, subcommand := range command.Commands {
		applyConventions(subcommand)
	}
	action := command.Action
	command.Action = func(ctx context.Context, command *cli.Command) error {
		switch extra := command.Args().First(); {
		case action == nil && extra == "":
			return showHelp(command)
		case action == nil:
			suggestion := cli.SuggestCommand(command.Commands, extra)
			return newUsageError(command, fmt.Errorf("unknown command %q; the most similar is %q", extra, suggestion))
		case extra != "" && command.ArgsUsage == "":
			return newUsageError(command, fmt.Errorf("unexpected argument %q", extra))
		}
		return action(ctx, command)
	}
}

func getVariableName(flagName string) string {
	return "ARBITER_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// IsSetExplicitly reports whether the string flag name is set to a value that its environment variable does not supply.
func IsSetExplicitly(command *cli.Command, name string) bool {
	value, hasVariable := os.LookupEnv(getVariableName(name))
	return command.IsSet(name) && (!hasVariable || value != command.String(name))
}

func showHelp(command *cli.Command) error {
	if command.Root() == command {
		return cli.ShowRootCommandHelp(command)
	}
	return cli.ShowSubcommandHelp(command)
}

func newUsageError(command *cli.Command, err error) error {
	return fmt.Errorf("%w (see %s --help)", err, command.FullName())
}
