// Command openrpc writes the OpenRPC description of the replica's API to the path in its argument. It runs in the
// repository's root, and has three sources: the registered methods with their Go types, the comments in protocol/,
// and the tables of methods in docs/reference/api.md.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"arbiter/internal/node/api"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

type object = map[string]any

const apiDescription = "The JSON-RPC API of an arbiter replica, over HTTP POST and WebSocket. Branch on an error's " +
	"data.reason. Later versions can add methods, fields and values, such as states and reasons."

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: openrpc OUTPUT_PATH")
	}
	if err := writeDocument(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func writeDocument(path string) error {
	manual, manualErr := os.ReadFile("docs/reference/api.md")
	schemas, schemasErr := newSchemaSet("protocol")
	if err := errors.Join(manualErr, schemasErr); err != nil {
		return err
	}
	var methods []object
	for _, method := range api.ListMethods() {
		if strings.HasPrefix(method.Name, "rpc.") { // The specification itself defines those.
			continue
		}
		summary, err := findSummary(string(manual), method.Name)
		if err != nil {
			return err
		}
		methods = append(methods, describeMethod(method, summary, schemas))
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	err := encoder.Encode(object{
		"openrpc": "1.3.2",
		"info": object{
			"title": "Arbiter", "description": apiDescription,
			"version": fmt.Sprintf("%d.0.0", protocol.LatestRuleVersion),
		},
		"methods":    methods,
		"components": object{"schemas": schemas.components, "errors": errorComponents},
	})
	if err := errors.Join(err, schemas.err); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o644) //nolint:gosec // The file is part of the manual.
}

var errorComponents = map[string]object{
	"Malformed": {"code": jsonrpc.CodeInvalidParams, "message": "malformed: the parameters are invalid"},
	"Rejected": {
		"code": jsonrpc.CodeRejected, "message": "the request changed nothing, for the reason in data.reason",
	},
	"Overloaded": {"code": jsonrpc.CodeLimitExceeded, "message": "overloaded: not saved; retry"},
	"Unavailable": {
		"code":    jsonrpc.CodeUnavailable,
		"message": "no_quorum or recovering: not saved; retry. outcome_unknown: send the same submission again",
	},
}

func describeMethod(method api.Method, summary string, schemas *schemaSet) object {
	params := []object{}
	for _, param := range method.Params {
		params = append(params, object{
			"name": formatParamName(param.Name), "required": param.IsRequired,
			"schema": schemas.describeType(removePointer(param.Type)),
		})
	}
	var references []object
	for _, name := range slices.Sorted(maps.Keys(errorComponents)) {
		references = append(references, object{"$ref": "#/components/errors/" + name})
	}
	description := object{
		"name": method.Name, "summary": summary, "paramStructure": "by-position", "params": params,
		"result": object{"name": "result", "schema": schemas.describeType(method.Result)}, "errors": references,
	}
	if method.NeedsWebSocket {
		description["description"] = "It needs a WebSocket connection."
	}
	return description
}

// formatParamName converts the name of a Go field, such as ClaimIDs, to claimIds.
func formatParamName(fieldName string) string {
	name := strings.ReplaceAll(fieldName, "ID", "Id")
	return strings.ToLower(name[:1]) + name[1:]
}

var linkPattern = regexp.MustCompile(`\[([^\]]+)\]\([^)]+\)`)

// findSummary returns a sentence from the second cell of the manual's table row for a method.
func findSummary(manual, methodName string) (string, error) {
	_, name, _ := strings.Cut(methodName, "_")
	namePattern := regexp.MustCompile("`" + name + "[(`]")
	prefix := "Returns "
	for line := range strings.Lines(manual) {
		cells := strings.Split(strings.Trim(line, "| \n"), " | ")
		if !strings.HasPrefix(line, "|") || len(cells) < 2 {
			continue
		}
		if cells[1] == "items" {
			prefix = "Returns a page of "
		}
		if namePattern.MatchString(cells[0]) {
			return prefix + linkPattern.ReplaceAllString(cells[1], "$1") + ".", nil
		}
	}
	return "", fmt.Errorf("no table in docs/reference/api.md has a row for %s", methodName)
}
