package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

func TestRemovalRevokesARotatedKey(t *testing.T) {
	d := createOnThreeHosts(t)
	instance := d.GetInstances(Executor)[0]
	rotated := protocol.GenerateSigner()
	require.NoError(t, keys.NewFile(filepath.Join(instance.Directory, "key-2.json")).Create(rotated))

	change, err := d.RemoveInstance(instance.Name)
	require.NoError(t, err)

	match := regexp.MustCompile(`--revoke (\S+)`).FindStringSubmatch(fmt.Sprint(d.ListSteps(change)))
	require.NotNil(t, match)
	assert.ElementsMatch(t, []string{instance.Signer.Hex(), rotated.Address().Hex()}, strings.Split(match[1], ","))
}

func TestUnreadableKeystoreFailsARemovalBeforeAnyWrite(t *testing.T) {
	d := createOnThreeHosts(t)
	instance := d.GetInstances(Executor)[0]
	require.NoError(t, os.WriteFile(filepath.Join(instance.Directory, "key-2.json"), []byte("{"), 0o600))

	_, err := d.RemoveInstance(instance.Name)

	require.ErrorContains(t, err, "key-2.json")
	assert.FileExists(t, instance.GetConfigPath())
}
