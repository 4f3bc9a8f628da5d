package cliutil

import (
	"encoding"
	"errors"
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
	return &cli.GenericFlag{Name: name, Usage: usage, Value: &textValue{target: target}, HideDefault: isZero}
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
	if err := (&textValue{target: target}).Set(command.Args().First()); err != nil {
		return newUsageError(command, fmt.Errorf("invalid argument %q: %w", command.Args().First(), err))
	}
	return nil
}

// FindActiveFlag returns the index of the first of names that is set, or -1. A boolean flag whose value is false is not
// active, although cli.Command.IsSet reports it.
func FindActiveFlag(command *cli.Command, names ...string) int {
	return slices.IndexFunc(names, func(name string) bool {
		isTrue, isBoolean := command.Value(name).(bool)
		return command.IsSet(name) && (isTrue || !isBoolean)
	})
}

// RejectFlags returns a usage error if one of the named flags is active. selector is the argument or flag that excludes
// them.
func RejectFlags(command *cli.Command, selector string, names ...string) error {
	if index := FindActiveFlag(command, names...); index >= 0 {
		return newUsageError(command, fmt.Errorf("--%s cannot be used with %s", names[index], selector))
	}
	return nil
}

// rejectConflictingValues makes a second, different value of a flag an error, unless the flag collects a list. The
// library would keep only the last value.
func rejectConflictingValues(flag cli.Flag) {
	var previous any
	checkValue := func() error {
		value := reflect.ValueOf(flag.Get())
		isList := value.Kind() == reflect.Slice || value.Type() == reflect.TypeFor[*config.AddressList]()
		value = reflect.Indirect(value)
		if !isList && flag.(cli.Countable).Count() > 1 && !reflect.DeepEqual(previous, value.Interface()) {
			return errors.New("the flag takes one value, and was already given another")
		}
		previous = value.Interface()
		return nil
	}
	validator := getFlagField(flag, "Validator")
	ownValidator := reflect.ValueOf(validator.Interface())
	validator.Set(reflect.MakeFunc(validator.Type(), func(arguments []reflect.Value) []reflect.Value {
		err := checkValue()
		if err == nil && !ownValidator.IsNil() {
			return ownValidator.Call(arguments)
		}
		return []reflect.Value{reflect.ValueOf(&err).Elem()}
	}))
}

// getFlagField returns a settable field. cli.Flag has no setters, but every flag type is an instance of cli.FlagBase.
func getFlagField(flag cli.Flag, name string) reflect.Value {
	return reflect.ValueOf(flag).Elem().FieldByName(name)
}

type textValue struct {
	target encoding.TextUnmarshaler
	// listTexts has the text of each occurrence of a flag whose target is a list.
	listTexts []string
}

func (v *textValue) Set(text string) error {
	switch target := v.target.(type) {
	case *protocol.Address:
		parsed, err := config.ParseAddress(text)
		*target = parsed
		return err
	case *config.AddressList:
		v.listTexts = append(v.listTexts, text)
		text = strings.Join(v.listTexts, ",")
	}
	return v.target.UnmarshalText([]byte(strings.TrimSpace(text)))
}

func (v *textValue) String() string { return fmt.Sprint(v.target) }
func (v *textValue) Get() any       { return v.target }
