package main

import (
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"arbiter/internal/node/api"
	"arbiter/protocol"
)

// textFormat is the schema of a type that JSON encodes as a string.
type textFormat struct{ name, pattern, description string }

const uint64Pattern = "0x(0|[1-9a-fA-F][0-9a-fA-F]{0,15})"

var uint256Format = textFormat{
	"Uint256", "0x(0|[1-9a-fA-F][0-9a-fA-F]{0,63})", "A hex quantity of up to 256 bits. Amounts are in wei.",
}

var textFormats = map[reflect.Type]textFormat{
	reflect.TypeFor[protocol.Uint64]():    {"Uint64", uint64Pattern, "A hex quantity of up to 64 bits."},
	reflect.TypeFor[protocol.Amount]():    uint256Format,
	reflect.TypeFor[hexutil.U256]():       uint256Format,
	reflect.TypeFor[hexutil.Bytes]():      {"Bytes", "0x([0-9a-fA-F]{2})*", "Bytes in hex."},
	reflect.TypeFor[protocol.Hash]():      {"Hash", "0x[0-9a-fA-F]{64}", "A root or identifier of 32 bytes."},
	reflect.TypeFor[protocol.Address]():   {"Address", "0x[0-9a-fA-F]{40}", "An address, in any letter case."},
	reflect.TypeFor[protocol.Signature](): {"Signature", "0x[0-9a-fA-F]{130}", "A secp256k1 signature: r, s and v."},
	reflect.TypeFor[api.EpochSelector]():  {"EpochSelector", "(latest|" + uint64Pattern + ")", "An epoch, or latest."},
}

// schemaSet converts Go types to JSON Schemas of their encoding/json form. Each named type becomes a component.
type schemaSet struct {
	components map[string]object
	// comments is keyed by a type's name, or by that, a period and a field's name.
	comments map[string]string
	// constants holds the known values of each string type.
	constants map[string][]string
	// err names every type that has no schema.
	err error
}

// newSchemaSet reads the comments and the constants of the package in directory.
func newSchemaSet(directory string) (*schemaSet, error) {
	s := &schemaSet{components: map[string]object{}, comments: map[string]string{}, constants: map[string][]string{}}
	paths, _ := filepath.Glob(filepath.Join(directory, "*.go")) // The pattern is valid.
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		for _, declaration := range file.Decls {
			if group, isGroup := declaration.(*ast.GenDecl); isGroup && !strings.HasSuffix(path, "_test.go") {
				s.readDeclarations(group)
			}
		}
	}
	return s, nil
}

func (s *schemaSet) readDeclarations(group *ast.GenDecl) {
	for _, spec := range group.Specs {
		switch spec := spec.(type) {
		case *ast.TypeSpec:
			s.comments[spec.Name.Name] = group.Doc.Text()
			if structure, isStruct := spec.Type.(*ast.StructType); isStruct {
				for _, field := range structure.Fields.List {
					for _, name := range field.Names {
						s.comments[spec.Name.Name+"."+name.Name] = field.Doc.Text()
					}
				}
			}
		case *ast.ValueSpec:
			typeName, isNamed := spec.Type.(*ast.Ident)
			for _, value := range spec.Values {
				if literal, isLiteral := value.(*ast.BasicLit); isNamed && isLiteral && literal.Kind == token.STRING {
					text, _ := strconv.Unquote(literal.Value) // The parser has accepted the literal.
					s.constants[typeName.Name] = append(s.constants[typeName.Name], text)
				}
			}
		}
	}
}

func removePointer(goType reflect.Type) reflect.Type {
	if goType.Kind() == reflect.Pointer {
		return goType.Elem()
	}
	return goType
}

func (s *schemaSet) describeType(goType reflect.Type) object {
	if format, isText := textFormats[goType]; isText {
		return s.addComponent(format.name, func() object {
			return object{"type": "string", "pattern": "^" + format.pattern + "$", "description": format.description}
		})
	}
	pointerType := reflect.PointerTo(goType)
	hasOwnEncoding := pointerType.Implements(reflect.TypeFor[encoding.TextMarshaler]()) ||
		pointerType.Implements(reflect.TypeFor[json.Marshaler]())
	switch kind := goType.Kind(); {
	case hasOwnEncoding:
	case kind == reflect.Pointer:
		return allowNull(s.describeType(goType.Elem()))
	case kind == reflect.Bool:
		return object{"type": "boolean"}
	case kind == reflect.String && s.constants[goType.Name()] != nil:
		// The values are examples and no enum, so that a generated client accepts those of a later version.
		return s.addComponent(goType.Name(), func() object {
			return s.addComment(object{"type": "string", "examples": s.constants[goType.Name()]}, goType.Name())
		})
	case kind == reflect.String:
		return object{"type": "string"}
	case kind == reflect.Slice && goType.Elem().Kind() != reflect.Uint8:
		return object{"type": "array", "items": s.describeType(goType.Elem())}
	case kind == reflect.Struct:
		return s.addComponent(formatTypeName(goType), func() object { return s.describeStruct(goType) })
	}
	s.err = errors.Join(s.err, fmt.Errorf("type %s has no schema", goType))
	return nil
}

func allowNull(schema object) object { return object{"oneOf": []object{schema, {"type": "null"}}} }

func (s *schemaSet) addComponent(name string, describe func() object) object {
	if _, exists := s.components[name]; !exists {
		s.components[name] = nil // A type can contain itself.
		s.components[name] = describe()
	}
	return object{"$ref": "#/components/schemas/" + name}
}

// formatTypeName converts the name of an instantiated type, such as Page[arbiter/protocol.Root], to RootPage.
func formatTypeName(goType reflect.Type) string {
	name, argument, _ := strings.Cut(strings.TrimSuffix(goType.Name(), "]"), "[")
	return argument[strings.LastIndex(argument, ".")+1:] + name
}

func (s *schemaSet) describeStruct(goType reflect.Type) object {
	properties := object{}
	required := []string{}
	for _, field := range reflect.VisibleFields(goType) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name == "-" || !field.IsExported() || (field.Anonymous && name == "") {
			continue
		}
		if name == "" {
			s.err = errors.Join(s.err, fmt.Errorf("field %s of %s has no JSON name", field.Name, goType))
		}
		var schema object
		if isOmitted := strings.Contains(options, "omit"); isOmitted {
			schema = s.describeType(removePointer(field.Type))
		} else {
			schema, required = s.describeType(field.Type), append(required, name)
			if schema["type"] == "array" && name != "items" { // A nil slice is null, but no page has one.
				schema = allowNull(schema)
			}
		}
		owner := goType
		if len(field.Index) > 1 {
			owner = goType.FieldByIndex(field.Index[:len(field.Index)-1]).Type
		}
		properties[name] = s.addComment(schema, getDeclaredName(owner)+"."+field.Name)
	}
	schema := object{"type": "object", "title": formatTypeName(goType), "properties": properties, "required": required}
	return s.addComment(schema, getDeclaredName(goType))
}

func getDeclaredName(goType reflect.Type) string {
	name, _, _ := strings.Cut(goType.Name(), "[")
	return name
}

func (s *schemaSet) addComment(schema object, key string) object {
	comment := strings.Join(strings.Fields(s.comments[key]), " ")
	if comment == "" || schema == nil {
		return schema
	}
	if schema["$ref"] != nil { // JSON Schema's draft 7 ignores the other members of a reference.
		schema = object{"allOf": []object{schema}}
	}
	schema["description"] = comment
	return schema
}
