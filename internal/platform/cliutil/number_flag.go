package cliutil

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/platform/config"
)

// replaceNumberParser returns a flag that parses numbers as arguments and configuration files do. The library reads a
// leading zero as octal, and refuses a duration in days.
func replaceNumberParser(flag cli.Flag) cli.Flag {
	type integer = cli.IntegerConfig
	var replacement cli.Flag
	switch flag.(type) {
	case *cli.IntFlag:
		replacement = new(cli.FlagBase[int, integer, numberValue[int, integer]])
	case *cli.UintFlag:
		replacement = new(cli.FlagBase[uint, integer, numberValue[uint, integer]])
	case *cli.Uint64Flag:
		replacement = new(cli.FlagBase[uint64, integer, numberValue[uint64, integer]])
	case *cli.Uint64SliceFlag:
		replacement = new(cli.FlagBase[[]uint64, integer, cli.SliceBase[uint64, integer, numberValue[uint64, integer]]])
	case *cli.DurationFlag:
		replacement = new(cli.FlagBase[time.Duration, cli.NoConfig, numberValue[time.Duration, cli.NoConfig]])
	default:
		return flag
	}
	for field, value := range reflect.ValueOf(flag).Elem().Fields() {
		if field.IsExported() {
			getFlagField(replacement, field.Name).Set(value)
		}
	}
	return replacement
}

// numberValue implements cli.Value, and cli.ValueCreator for a flag whose configuration has the type C.
type numberValue[T int | uint | uint64 | time.Duration, C any] struct{ target *T }

func (numberValue[T, C]) Create(initial T, target *T, _ C) cli.Value {
	*target = initial
	return numberValue[T, C]{target}
}

func (numberValue[T, C]) ToString(value T) string { return fmt.Sprint(value) }
func (v numberValue[T, C]) String() string        { return fmt.Sprint(*v.target) }
func (v numberValue[T, C]) Get() any              { return *v.target }

func (v numberValue[T, C]) Set(text string) error {
	base := 0 // It follows from a prefix such as 0x.
	if strings.Trim(text, "+-_0123456789") == "" {
		base, text = 10, strings.ReplaceAll(text, "_", "")
	}
	switch target := any(v.target).(type) {
	case *time.Duration:
		return (*config.Duration)(target).UnmarshalText([]byte(text))
	case *int:
		value, err := strconv.ParseInt(text, base, 0)
		*target = int(value)
		return err
	default:
		value, err := strconv.ParseUint(text, base, reflect.TypeFor[T]().Bits())
		*v.target = T(value)
		return err
	}
}
