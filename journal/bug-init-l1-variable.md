# A successor's voters all used the workstation's L1 node

**Found by** a model that tested the operators' procedures. After "Recover from a wrong root", no deposit was credited while that node was down.

**Cause.** The runbook omitted `--l1-url`. Its other commands need `ARBITER_L1_URL`, which `init` took for that flag. One L1 node then
decided for every voter.

**Fix.** The runbook names the flag. For several hosts, `init` takes the variable only if it is a loopback URL, which names each host's own node.

**Test.** `TestInitGivesNoHostsTheL1NodeOfTheEnvironment`. The original case puts all hosts and the workstation on one machine, with a loopback
URL, so the check does not apply to it.

**Cost.** A script that gave `init --hosts` another URL through the variable must pass the flag.
