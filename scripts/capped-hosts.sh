# The network of capped-links.sh and data-plane.sh, which source this file in namespaces of their own.
# shellcheck shell=bash

create_switch() {
	mkdir -p /run/netns
	mount -t tmpfs tmpfs /run/netns
	ip link set lo up
	ip link add switch up type bridge
	ip address add 192.0.2.100/24 dev switch
}

# create_host ADDRESS [MBPS] adds a namespace of that name, whose link has 500 Mbit/s by default.
create_host() {
	local host=$1 port=port${1##*.} limit=(root tbf rate "${2:-500}mbit" burst 128kb latency 50ms)
	ip netns add "$host"
	ip link add "$port" master switch up type veth peer name eth0 netns "$host"
	ip -n "$host" address add "$host/24" dev eth0
	ip -n "$host" link set eth0 up
	ip -n "$host" link set lo up
	tc qdisc add dev "$port" "${limit[@]}"
	tc -n "$host" qdisc add dev eth0 "${limit[@]}"
}

# get_field NAME FIELD prints a field of an instance in the directory that the variable deployment names.
get_field() { jq -r ".instances[] | select(.name == \"$1\") | .$2" "${deployment:?}/deployment.json"; }
