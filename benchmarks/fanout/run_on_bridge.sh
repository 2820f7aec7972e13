#!/bin/bash
# Usage: run_on_bridge.sh NAMESPACE_COUNT COMMAND...
#
# Runs the command with the network namespaces fanout-0, fanout-1, ..., each attached to one bridge
# for each plane. The bridges and the names live in private namespaces, so the host's network is
# untouched and everything disappears when the command ends.
set -euo pipefail

if [[ -z ${RAS_IS_INSIDE_NAMESPACE:-} ]]; then
  flags=(--net --mount)
  [[ $EUID -eq 0 ]] || flags+=(--map-root-user)
  RAS_IS_INSIDE_NAMESPACE=1 exec unshare "${flags[@]}" "$0" "$@"
fi

PATH=$PATH:/usr/sbin
namespace_count=$1
shift
mount -t tmpfs tmpfs /run
ip link set lo up
for plane in 1 2; do
  # Without a querier, a bridge floods multicast to every port.
  ip link add "plane$plane" type bridge mcast_snooping 1 mcast_query_response_interval 100
  ip link set "plane$plane" up type bridge mcast_querier 1
done
for ((index = 0; index < namespace_count; index++)); do
  ip netns add "fanout-$index"
  for plane in 1 2; do
    ip link add "port$plane-$index" type veth peer name "wan$plane" netns "fanout-$index"
    ip link set "port$plane-$index" master "plane$plane" up
    ip -n "fanout-$index" address add "10.$plane.0.$((index + 1))/24" dev "wan$plane"
    ip -n "fanout-$index" link set "wan$plane" up
  done
done
exec "$@"
