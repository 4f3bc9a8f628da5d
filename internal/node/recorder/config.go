package recorder

import (
	"errors"

	"arbiter/internal/platform/config"
)

// Config is the [timeline] table of a replica's configuration file. Every key is optional.
type Config struct {
	RollupURLs    []string          `toml:"rollup_urls,omitempty" comment:"Rollup nodes that report the last and the finalized block. The default is the replica's rollup_urls."`
	L2URLs        []string          `toml:"l2_urls,omitempty" comment:"Execution clients that report the same, for a replica that must not reach the rollup nodes."`
	FinalizerURLs []string          `toml:"finalizer_urls,omitempty" comment:"status_listen of each finalizer, which reports the last payment of each epoch on L1."`
	OTLPURL       string            `toml:"otlp_url,omitempty" comment:"OTLP/HTTP endpoint that gets each complete epoch as a trace, such as http://127.0.0.1:4318/v1/traces."`
	Executors     map[string]string `toml:"executors,omitempty" comment:"listen address of each executor, which reports its tasks and those of its workers."`
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() (err error) {
	for key, urls := range map[string][]string{
		"rollup_urls": c.RollupURLs, "l2_urls": c.L2URLs, "otlp_url": config.JoinURLs(c.OTLPURL, nil),
		"finalizer_urls": c.FinalizerURLs,
	} {
		if len(urls) > 0 {
			err = errors.Join(err, config.CheckURLs("timeline."+key, urls...))
		}
	}
	for name, address := range c.Executors {
		err = errors.Join(err, config.CheckAddress("timeline.executors."+name, address))
	}
	return err
}
