package rollup

var RunNode = runNode
