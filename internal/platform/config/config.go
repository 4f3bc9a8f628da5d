// Package config reads and writes the TOML files of a deployment: one per service, and the genesis.
package config

import (
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"arbiter/internal/platform/atomicfile"
)

// Validator is a configuration that checks its own values. An error names the invalid field.
type Validator interface{ Validate() error }

// Load decodes the TOML file at path over the defaults in target, which is a pointer to a struct. It rejects unknown
// keys, resolves every Path against the file's directory and validates the result.
func Load(path string, target Validator) error {
	if err := Decode(path, target); err != nil {
		return err
	}
	resolvePaths(reflect.ValueOf(target), filepath.Dir(path))
	if err := target.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode is Load without the resolution of paths and the validation.
func Decode(path string, target any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if err := cmp.Or(checkSpelling(text, target), err); err != nil {
		return describeDecodeError(path, text, err)
	}
	return nil
}

// Save writes value as TOML after a comment that holds the one-line title. Each field's comment tag precedes its key.
func Save(path, title string, value any) error {
	var encoded bytes.Buffer
	if err := toml.NewEncoder(&encoded).Encode(value); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	text := bytes.NewBufferString("# " + title + "\n\n")
	previous := "\n"
	for line := range strings.Lines(encoded.String()) {
		if line[0] == '#' && !strings.ContainsAny(previous[:1], "#[\n") {
			text.WriteString("\n")
		}
		text.WriteString(line)
		previous = line
	}
	return atomicfile.Write(path, text.Bytes(), 0o644)
}

// checkSpelling rejects what the decoder would misread silently: an address with a wrong checksum, a bare value
// where target has text, such as `window = 5` for 5 nanoseconds, and a key that is repeated in another letter case.
func checkSpelling(text []byte, target any) error {
	var actual map[string]any
	if err := toml.Unmarshal(text, &actual); err != nil {
		return err
	}
	return errors.Join(checkQuoting(nil, actual, reflect.TypeOf(target)), checkAddressChecksums("", actual))
}

// checkQuoting compares a decoded TOML value with the type that receives it.
func checkQuoting(key []string, actual any, expected reflect.Type) (err error) {
	if expected.Kind() == reflect.Pointer {
		expected = expected.Elem()
	}
	isText := reflect.PointerTo(expected).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	_, isString := actual.(string)
	isBare := expected.Kind() == reflect.Bool || expected.ConvertibleTo(reflect.TypeFor[int]())
	if isString && isBare && !isText {
		return fmt.Errorf("%s is %q, expected a value without quotes", strings.Join(key, "."), actual)
	}
	if !isString && (isText || expected.Kind() == reflect.String) {
		return fmt.Errorf("%s is %v, expected a quoted string, with a unit for a duration or an amount",
			strings.Join(key, "."), actual)
	}
	if elements, isArray := actual.([]any); isArray && expected.Kind() == reflect.Slice {
		for _, element := range elements {
			err = errors.Join(err, checkQuoting(key, element, expected.Elem()))
		}
		return err
	}
	table, isTable := actual.(map[string]any)
	if !isTable || expected.Kind() != reflect.Struct {
		return nil
	}
	for _, field := range reflect.VisibleFields(expected) {
		fieldName, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		err = errors.Join(err, checkField(key, table, cmp.Or(fieldName, field.Name), field.Type))
	}
	return err
}

// checkField checks the keys of table that the decoder assigns to one field. It matches them in lower case.
func checkField(key []string, table map[string]any, fieldName string, expected reflect.Type) (err error) {
	var spellings []string
	lowerName := strings.ToLower(fieldName)
	for name, value := range table {
		if strings.ToLower(name) == lowerName {
			spellings = append(spellings, name)
			err = errors.Join(err, checkQuoting(append(key, name), value, expected))
		}
	}
	if len(spellings) > 1 {
		slices.Sort(spellings)
		return fmt.Errorf("%s is set more than once, as %q", strings.Join(append(key, fieldName), "."), spellings)
	}
	return err
}

func describeDecodeError(path string, text []byte, err error) error {
	if strictError, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		unknown := strictError.Errors[0]
		line, _ := unknown.Position()
		return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Key(), "."))
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		// The decoder would report only the first byte of a multibyte character, such as a pasted no-break space.
		if character := findMultibyteCharacter(text, line, column); character != "" {
			return fmt.Errorf("%s:%d: unexpected character %+q, expected ASCII outside quotes", path, line, character)
		}
		if key := decodeError.Key(); len(key) > 0 {
			return fmt.Errorf("%s:%d: %s: %w", path, line, strings.Join(key, "."), err)
		}
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	return fmt.Errorf("%s: %w", path, err)
}

// findMultibyteCharacter returns the character at a 1-based line and byte column, or "" unless it has several bytes.
func findMultibyteCharacter(text []byte, line, column int) string {
	for range line - 1 {
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	character, size := utf8.DecodeRune(text[min(max(column-1, 0), len(text)):])
	if size < 2 {
		return ""
	}
	return string(character)
}

func resolvePaths(value reflect.Value, directory string) {
	switch value = reflect.Indirect(value); {
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			resolvePaths(field, directory)
		}
	case value.Kind() == reflect.Slice:
		for _, element := range value.Seq2() {
			resolvePaths(element, directory)
		}
	case value.CanSet() && value.Type() == reflect.TypeFor[Path]():
		if path := value.String(); path != "" && !filepath.IsAbs(path) {
			value.SetString(filepath.Join(directory, path))
		}
	}
}
