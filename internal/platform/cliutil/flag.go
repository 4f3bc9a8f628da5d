package cliutil

import (
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// NewTextFlag returns a flag that decodes into target, such as an address or a config.Amount.
// The initial value of target is the default.
func NewTextFlag(name, usage string, target encoding.TextUnmarshaler) *cli.GenericFlag {
	isZero := reflect.ValueOf(target).Elem().IsZero()
	return &cli.GenericFlag{Name: name, Usage: usage, Value: textValue{target}, HideDefault: isZero}
}

// NewRequiredTextFlag is like NewTextFlag for a flag without a default.
func NewRequiredTextFlag(name, usage string, target encoding.TextUnmarshaler) *cli.GenericFlag {
	flag := NewTextFlag(name, usage, target)
	flag.Required = true
	return flag
}

// ParseArgument decodes the command's only positional argument into target.
func ParseArgument(command *cli.Command, target encoding.TextUnmarshaler) error {
	if command.NArg() != 1 {
		return newUsageError(command, fmt.Errorf("got %d arguments, expected 1", command.NArg()))
	}
	if err := (textValue{target}).Set(command.Args().First()); err != nil {
		return newUsageError(command, fmt.Errorf("invalid argument %q: %w", command.Args().First(), err))
	}
	return nil
}

// RejectFlags returns a usage error if one of the named flags is set. selector is the argument or flag that excludes
// them.
func RejectFlags(command *cli.Command, selector string, names ...string) error {
	if index := slices.IndexFunc(names, command.IsSet); index >= 0 {
		return newUsageError(command, fmt.Errorf("--%s cannot be used with %s", names[index], selector))
	}
	return nil
}

type textValue struct{ target encoding.TextUnmarshaler }

func (v textValue) Set(text string) error {
	if address, ok := v.target.(*protocol.Address); ok {
		parsed, err := config.ParseAddress(text)
		*address = parsed
		return err
	}
	return v.target.UnmarshalText([]byte(strings.TrimSpace(text)))
}

func (v textValue) String() string { return fmt.Sprint(v.target) }
func (v textValue) Get() any       { return v.target }
