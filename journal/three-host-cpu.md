# Where the CPU time of three hosts goes
