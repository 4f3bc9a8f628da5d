package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"arbiter/internal/ops/deployment"
)

// Initialize is Open for a deployment that binary's own init command writes, with flags and a free block of ports.
// The files then have the format of that binary's release.
func Initialize(ctx context.Context, binary, directory string, flags map[string]any) (*Devnet, error) {
	portLock, lockPort, err := reserveAnyBlock()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, binary, "init", "--dir="+directory, fmt.Sprint("--base-port=", lockPort+1))
	// The caller's own flags may come from these variables, and init would read them too.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "ARBITER_")
	})
	for name, value := range flags {
		if text := fmt.Sprint(value); text != "" {
			command.Args = append(command.Args, "--"+name+"="+text)
		}
	}
	if output, err := command.CombinedOutput(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s init: %w: %s", binary, err, output), portLock.Close())
	}
	d := &Devnet{binary: binary, portLock: portLock}
	d.Deployment, err = deployment.Load(directory)
	if err == nil {
		err = errors.Join(d.checkPorts(), d.connectClient())
	}
	if err != nil {
		return nil, errors.Join(err, portLock.Close())
	}
	for _, instance := range d.Instances {
		d.appendProcess(instance)
	}
	return d, nil
}
