// Package doclinks checks the relative links of the repository's Markdown files.
package doclinks

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

const repositoryRoot = "../../.."

// anchorPunctuation matches the characters of a heading that GitHub omits from its anchor.
var anchorPunctuation = regexp.MustCompile(`[^\pL\pN _-]`)

func TestRelativeLinksResolve(t *testing.T) {
	patterns := []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md", "examples/*.md"}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(repositoryRoot, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			assert.Empty(t, findBrokenLinks(t, path), path)
		}
	}
}

func TestMissingFilesAndAnchorsAreFound(t *testing.T) {
	path := filepath.Join(t.TempDir(), "page.md")
	const source = "# `a.toml`, b_c\n## Twice\n## Twice\n```\n# Comment [x](code.md)\n```\n" +
		"[x](#atoml-b_c) [x](page.md#twice-1) [x](https://example.com/a) [x](#comment) [x](absent.md) ![x](a.png)\n"
	require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
	assert.Equal(t, []string{"#comment", "absent.md", "a.png"}, findBrokenLinks(t, path))
}

func findBrokenLinks(t *testing.T, path string) (broken []string) {
	for _, link := range parsePage(t, path).links {
		target, err := url.Parse(link)
		require.NoError(t, err, path)
		if target.IsAbs() {
			continue
		}
		targetPath := path
		if target.Path != "" {
			targetPath = filepath.Join(filepath.Dir(path), target.Path)
		}
		_, err = os.Stat(targetPath)
		if err != nil || (target.Fragment != "" && !parsePage(t, targetPath).anchors[target.Fragment]) {
			broken = append(broken, link)
		}
	}
	return broken
}

type page struct {
	links   []string
	anchors map[string]bool
}

func parsePage(t *testing.T, path string) page {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	parsed := page{anchors: map[string]bool{}}
	err = ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Image:
			parsed.links = append(parsed.links, string(node.Destination))
		case *ast.Heading:
			parsed.addAnchor(string(node.Lines().Value(source)))
		}
		return ast.WalkContinue, nil
	})
	require.NoError(t, err)
	return parsed
}

// addAnchor derives an anchor as GitHub does: a repeated heading gets the suffix -1, then -2, and so on.
func (p page) addAnchor(heading string) {
	base := strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := base
	for index := 1; p.anchors[anchor]; index++ {
		anchor = fmt.Sprintf("%s-%d", base, index)
	}
	p.anchors[anchor] = true
}
