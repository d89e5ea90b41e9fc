// What all the moves on one node share.
#pragma once

#include <fmt/format.h>

#include "agent/host_duty.h"
#include "agent/link_broker/link_broker.h"
#include "agent/local_scope.h"
#include "agent/memory/node_memory.h"
#include "agent/moves/fences.h"
#include "agent/moves/gates.h"
#include "agent/moves/late_warning.h"
#include "agent/moves/local_stores.h"
#include "agent/moves/meter.h"
#include "agent/moves/partings.h"
#include "base/kernel_time.h"
#include "base/lifetime.h"
#include "base/log.h"
#include "net/file_worker.h"
#include "protocol/directory/holders.h"
#include "protocol/drain/deadline.h"
#include "protocol/drain/pace.h"
#include "protocol/move/messages.h"
#include "protocol/move/orders.h"
#include "protocol/move/timing.h"

namespace ferry::agent {

namespace move = protocol::move;
using protocol::history::Note;

class OutgoingTransfer;

// The work of a failed move that still hangs in a file system.
struct AbandonedWork {
  Lifetime::Watch state;  // ends when it has returned and cleaned up
  Error error;
  Instant awaited_until;  // it may have been given up early, for the sake of a thaw
};

struct MoveContext {
  Context& context;
  Ranks& ranks;
  Output& output;
  Tree& tree;
  LinkBroker& link_broker;
  net::Task on_change;  // a move may have ended or changed its step; runs later, from the loop
  move::Timing timing{.node_timeout = context.spec.node_timeout};
  std::shared_ptr<Throttle> throttle = std::make_shared<Throttle>();
  protocol::Cordon cordon = protocol::Cordon::open;  // changed only by set_cordon()
  bool is_rolled = false;                            // as in NodeReport
  bool stays_closed = false;                         // as in ledger::Holds
  bool is_doomed = false;  // it has had a deadline or has failed its health check, until it opens
  HostDuty duty;
  std::function<bool(Rank)> awaits_return_of;  // as in DrainTask, for any order
  std::function<std::set<Rank>()> arriving_ranks;
  bool ended = false;  // the job is ending
  std::uint64_t voter_ids_issued = 0;
  std::uint64_t placements_asked = 0;
  std::uint64_t placements_taken = 0;  // the highest of those whose answer has been acted on
  Instant probe_cooldown_until;
  std::uint32_t views_with_closed_hosts = 0;  // in a row, when an exited rank was to be handed over

  Fences fences{context, ranks, tree};
  Gates gates{context, ranks};
  Partings partings{context, ranks, tree, gates,
                    [this](Rank rank) { return leaving.contains(rank); }};
  std::function<void(std::uint64_t copy)> on_copy_given_up;  // as in Seals
  NodeMemory memory{context, ranks};
  LateWarning late_warning{context, tree, on_change};
  std::map<move::MoveId, OutgoingTransfer*> outgoing;
  std::map<Rank, OutgoingTransfer*> leaving;
  std::uint64_t copy_memory_bytes = 0;  // that those transfers have reserved
  std::map<Rank, protocol::CounterAddresses> counter_addresses;  // of the ranks that run here
  LocalStores stores;
  Lifetime lifetime;
  Duration started = unix_time();
  DeclaredDirectories declared_by_order;  // by the one that last started a move or a handover
  protocol::drain::Cargo local_files;     // as of the LocalSurvey's last look
  std::shared_ptr<const image::local::UnusedDisks> unused_disks;  // likewise

  double link_bytes_per_second = 0;  // as the DrainForecast has last measured or assumed it
  double slowdown = 0;               // as in health::MetricsWindow::present_slowdown()
  protocol::drain::PaceSample clocks_at_rest;  // some seconds old; may lack any rank

  // No move may begin beside these: they still use the rank, or would remove what arrives here.
  std::map<Rank, AbandonedWork> abandoned_departures;
  AbandonedWork abandoned_arrival;

  // Shared by the tasks that remove aborted arrivals or outdated stores. Drains and new arrivals
  // wait for them.
  std::weak_ptr<Lifetime> discarding;
  Instant discard_deadline;

  void set_cordon(protocol::Cordon next) {
    cordon = next;
    show_duty();
  }

  void show_duty() {
    const std::string& job = context.spec.name;
    if (cordon != protocol::Cordon::drained || !stays_closed)
      return duty.set(duty_of_node(job, name_of(context.self)));
    const std::string need = context.spec.nodes[context.self].why_it_must_stay_on();
    duty.set(need.empty() ? "" : fmt::format("job {} needs it: {}", job, need));
  }

  bool is_discarding() const { return !discarding.expired() && Clock::now() < discard_deadline; }

  std::shared_ptr<void> begin_discard() {
    std::shared_ptr<Lifetime> token = discarding.lock();
    if (!token) discarding = token = std::make_shared<Lifetime>();
    discard_deadline = Clock::now() + timeouts::discard_restorer;
    return token;
  }

  Lifetime::Watch watch_discard() const {
    const std::shared_ptr<Lifetime> token = discarding.lock();
    return token ? token->watch() : Lifetime::Watch();
  }

  image::local::Scope local_scope(Rank rank, const AcceptedLosses& accepted = {}) const {
    image::local::Scope scope = agent::local_scope(context, rank, started, accepted);
    scope.declared.add(declared_by_order);
    scope.unused_disks = unused_disks;
    scope.departures = stores.departures();
    return scope;
  }

  void adopt_store(Rank rank, const StorePtr& store) {
    if (!stores.on_arrived(rank, store)) return;
    store->watch([this, &loop = context.loop, alive = lifetime.watch()](const Error& damage) {
      loop.post([this, alive, damage] {
        if (!alive.has_ended()) tree.stop_job({protocol::exit_stopped_by_ferry, damage.message});
      });
    });
  }

  move::VoterId issue_voter_id() { return {context.incarnation, ++voter_ids_issued}; }
  void send(const move::Send& send) { context.mesh.send(send.to, net::Topic::move, send.message); }

  void resume(Rank rank) { ranks.tell(rank, protocol::Resume{}); }

  // For a report or a cluster view: up the tree, and back.
  std::uint32_t messages_to_root() const { return 2 * tree.hops_to_root(); }

  void request_cluster_view(std::function<void(move::ClusterView)> done) {
    tree.request_cluster_view([this, done](std::vector<protocol::NodeView> nodes) {
      done({context.spec.rank_count(), messages_to_root(), std::move(nodes)});
    });
  }

  bool hosts(Rank rank) const {
    const auto report = ranks.find(rank);
    return report && !report->exited;
  }

  std::size_t running_ranks() const { return ranks.running_count(); }

  std::string name_of(NodeId node) const {
    return node < context.spec.node_count() ? context.spec.nodes[node].name : "the launcher";
  }

  std::string describe_parties(const protocol::MoveReport& report,
                               const std::optional<move::RegisteredWitness>& witness) const {
    const auto holders =
        protocol::directory::holders_of(context.spec.first_nodes.at(report.rank),
                                        context.spec.node_count(), [](NodeId) { return true; });
    return fmt::format(
        R"({{"rank": {}, "source": "{}", "destination": "{}", "witness": "{}", "holders": [{}]}})",
        report.rank, name_of(report.source), name_of(report.destination),
        witness ? name_of(witness->node) : "", fmt::join(holders, ", "));
  }
};

}  // namespace ferry::agent
