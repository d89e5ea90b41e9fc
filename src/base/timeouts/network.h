// Durations: connections between agents, and links between ranks.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- Connections between agents, and to them.

// The limit for connecting to another agent and the handshake. After it, the connection counts as
// broken.
constexpr Duration mesh_dial = 8s;
// The delay before an unused connection is closed, so that an agent does not stay connected to all.
constexpr Duration mesh_idle = 20s;
// The same when there are too many connections. Heartbeats are more frequent, so the tree's
// connections stay open.
constexpr Duration mesh_idle_when_crowded = 2s;
// The delay before TCP gives up a silent peer. Its own limit is a quarter of an hour.
constexpr Duration connection_silence = 6s;
// How long a caller has to authenticate, so that unknown callers cannot hold descriptors.
constexpr Duration unauthenticated_connection = 20s;
// The interval between searches for idle connections. It is short beside mesh_idle.
constexpr Duration mesh_sweep_interval = 5s;
// The delay before surplus connections are closed, so that a burst of new ones costs one search.
constexpr Duration mesh_trim_delay = 500ms;
// The delay before a descriptor is watched again, when the kernel lacked the memory for it.
constexpr Duration watch_retry = 10ms;
// The delay before the next accept() when descriptors have run out. Retrying at once would spin.
constexpr Duration accept_retry = 10ms;
// The interval between warnings about one node, as a node that is gone is dialed again and again.
constexpr Duration connection_warning_interval = 1min;

// ---- Name servers.

// How long a dial waits for a name server before it takes the address that it knows. One that works
// answers far sooner, so a node that has returned with a new address is found at once.
constexpr Duration prompt_name_lookup = 200ms;
// What one lookup takes at most when the first two of three name servers are dead.
constexpr Duration slow_name_lookup = 12s;
// The limit for looking up all nodes at the launch. Those that are left are looked up when dialed.
constexpr Duration launch_name_lookups = 90s;

// ---- Links between ranks.

// A connect that takes this long starts a lookup, because a node that is switched off sends no
// refusal.
constexpr Duration lookup_if_unconnected = 10ms;
// The same for an unanswered call. It is longer, because a node that has accepted the connection is
// probably busy, or has parked the call.
constexpr Duration lookup_if_unanswered = 500ms;
// The limit for one connect. A new connect finds a healed network sooner than TCP's back-off does.
constexpr Duration link_connect = 2500ms;
// The delay before a call is placed anew. It is long because a call to a rank in a move is parked.
constexpr Duration link_answer = 30s;
// The socket's own limit. It is only a last resort: link_connect ends the attempt sooner.
constexpr Duration link_socket_connect = 10s;
// The delay before TCP gives up a silent link. That costs only time, as the rank dials again.
constexpr Duration link_silence = 5s;
// A link that carried nothing, and whose life was between these two, was ended by link_silence. A
// link that was reset or idle says nothing about the MTU.
constexpr Duration stalled_link_life_min = 4s;
constexpr Duration stalled_link_life_max = 30s;
// The delay before the user is told that two nodes cannot connect, so that a short partition is not
// reported.
constexpr Duration partition_warning = 10s;
// The time that a rank gets to dial again after a partition that has ended just within the node
// timeout.
constexpr Duration partition_redial = 5s;

// How long the two ends of a link may take to agree on RDMA or TCP. Then the rank dials again.
constexpr Duration rdma_handshake = 20s;
// The interval at which links that had to take TCP are made anew, if a port is back or connections
// have ended. It keeps a port that flaps from costing much.
constexpr Duration rdma_retry = 30s;
// How long links to a port that RDMA could not reach take TCP. It outlasts the reboot of a switch.
// It grows fourfold, because each try that fails costs link_silence.
constexpr Duration rdma_port_avoided_min = 10min;
// The limit for the transfer of `ferry check`. A card gives up by itself after link_silence.
constexpr Duration rdma_loopback = 30s;
// The launcher prints no warning of a fallback to TCP this soon after another. One fault is noticed
// by many nodes.
constexpr Duration rdma_warning_interval = 10min;

// ---- Choosing among networks.

// The limit for a connect on a network that has not worked before. It allows for one lost packet.
constexpr Duration new_path_connect = 1500ms;
// The same on a network that has worked. It allows for two, because giving that up aborts a move.
constexpr Duration known_path_connect = 3200ms;
// How long an agent may take to name its interfaces, or to prove that it is at an address.
constexpr Duration path_question = 4s;
// The interval between checks of the networks to a node, while links or moves need them.
constexpr Duration path_check_interval = 1s;
// The same for a search for networks that have come back, which costs handshakes.
constexpr Duration path_survey_interval = 30s;
// How long a rank waits for a link that works before the agents try its path. Most such waits are
// for a rank that starts or moves.
constexpr Duration link_path_trial_delay = 3s;
// The interval between trials that pass while a rank waits, as for a peer that is stopped.
constexpr Duration link_path_trial_interval = 5s;
// The limit for a trial of a path of last resort. It is long, because failures stop the job.
constexpr Duration last_path_trial = 8s;
// The most that one gap between signs of a waiting rank adds to the time of a dead path. It spans
// two silent links, since the two ranks may dial in turns.
constexpr Duration dead_path_gap_max = 15s;
// How long moves keep to the listed address after a copy has failed on another network. It outlasts
// the pause before a retry, and ends before a survey would find that network mended.
constexpr Duration copy_path_avoided = 20s;
// How much longer a copy may stall on a path than it flows, before it is tried again on the listed
// address. It is above known_path_connect, whose verdict also serves links.
constexpr Duration copy_path_stall = 5s;

// ---- Finding a rank.

// When many calls are slow only because they are many, lookups would slow them further. So each
// call beyond a few delays the lookups: a little before it has connected, and more afterwards.
constexpr Duration lookup_delay_per_connecting_call = 5ms;
constexpr Duration lookup_delay_per_unanswered_call = 150ms;
// The delay after a failed call. It doubles, so that a rank that has just moved is found soon and a
// dead node costs little.
constexpr Duration redial_backoff_min = 1ms;
constexpr Duration redial_backoff_max = 500ms;
// The interval between lookups for one call. It grows fourfold, as each lookup costs other nodes
// work.
constexpr Duration lookup_interval_min = 5ms;
constexpr Duration lookup_interval_max = 2s;
// The mean interval between a node's lookups with holders, after the first few. The root gets the
// others.
constexpr Duration holder_lookup_interval = 1s;
// How long a directory holder remembers an unanswered lookup. The asker repeats its lookup sooner.
constexpr Duration lookup_remembered = 5s;
// How long lookups avoid a node that has failed to answer, so that each lookup does not wait for it
// again.
constexpr Duration failed_node_avoided = 60s;
// The most that one gap between failed dials adds to a partition. A dial asks the root more often.
constexpr Duration partition_gap_max = 3s;
// A tick that comes later means that this agent was paused, which must not count as a partition.
constexpr Duration router_lateness_max = 1s;

// ---- Channels. These are the defaults of channel::Limits.

// The delay before an acknowledgement goes out alone. Most travel with a reply before then.
constexpr Duration channel_acknowledge = 500ms;
// How often a rank looks for frames that went in bundles and are still not acknowledged since its
// last look. It resends those on their own links. Bundles gain nothing in longer steps.
constexpr Duration channel_detour = 20ms;
// The silence after which a link with outstanding work is probed. Only traffic shows that a link is
// broken.
constexpr Duration channel_probe = 2s;
// The interval between a sender's calls for credit, while a one-sided call waits behind its
// messages. It is a little over relief_interval, so that each call earns a relief.
constexpr Duration channel_call_for_credit = 270ms;
// How long a link is probed in vain before a new one is made. That is long, since most such peers
// are computing, unless the link is known to pass NAT or a proxy.
constexpr Duration open_link_silence = 10min;
constexpr Duration translated_link_silence = 6s;
// How long to wait for a peer to answer a flush marker. A slower peer must not lengthen the freeze.
constexpr Duration channel_flush = 100ms;
// A link used this recently gets a flush marker, as its peer is likely to send again.
constexpr Duration channel_active = 1s;
// The idle time after which a link is closed. It is longer than a copy, or the whole job would dial
// again after each move.
constexpr Duration channel_idle = 120s;
// How long to wait for a moving peer to call from its new node. After this, the rank dials the peer
// itself.
constexpr Duration channel_hold = 60s;
// The delay before a broken link is dialed again. It doubles, so that a link that keeps breaking
// cannot spin.
constexpr Duration channel_backoff_min = 2ms;
constexpr Duration channel_backoff_max = 500ms;

static_assert(link_connect < link_socket_connect);
static_assert(stalled_link_life_min < link_silence && link_silence < stalled_link_life_max);

}  // namespace ferry::timeouts
