package config

import (
	"fmt"
	"strings"
	"time"

	"arbiter/protocol"
)

// Path is a file system path. In a configuration file, a relative path starts at that file's directory.
type Path string

// Duration is a time.Duration that is written with a unit, such as "250ms" or "1h30m".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := time.ParseDuration(strings.TrimSpace(string(text)))
	if err != nil || value < 0 {
		return fmt.Errorf(`duration %q: expected a non-negative number and a unit (ms, s, m or h), such as "1h30m"`, text)
	}
	*d = Duration(value)
	return nil
}

// Amount is a protocol.Amount that is written with a unit, such as "1.5 ETH".
type Amount protocol.Amount

func (a Amount) String() string { return protocol.Amount(a).String() }

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) error {
	value, err := protocol.ParseAmount(strings.Join(strings.Fields(string(text)), " "))
	*a = Amount(value)
	return err
}
