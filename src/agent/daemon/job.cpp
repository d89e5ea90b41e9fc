#include "agent/daemon/job.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "agent/boot.h"
#include "agent/commands.h"
#include "agent/daemon/contact_publisher.h"
#include "agent/group_memory/reunions.h"
#include "agent/health/drain_on_sigterm.h"
#include "agent/health/health_command.h"
#include "agent/health/local_drain_socket.h"
#include "agent/health/obstacle_watch.h"
#include "agent/health/slow_node.h"
#include "agent/health/software_watch.h"
#include "agent/hosting/boards.h"
#include "agent/hosting/ranks.h"
#include "agent/link_broker/link_broker.h"
#include "agent/memory/message_room.h"
#include "agent/memory/node_memory.h"
#include "agent/moves/moves.h"
#include "agent/moves/spreading.h"
#include "agent/request.h"
#include "agent/stop_handover.h"
#include "agent/tree/suspension_watch.h"
#include "agent/tree/time_limit.h"
#include "agent/tree/tree.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "base/random.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/job.h"
#include "base/timeouts/network.h"
#include "base/timeouts/rejoin.h"
#include "image/local/disks.h"
#include "net/tunnels.h"
#include "scheduler/cluster.h"

namespace ferry::agent {
namespace {

// RDMA would leave the tunnel too.
protocol::Offer with_tunnel_noted(protocol::Offer offer) {
  protocol::JobSpec& spec = offer.spec;
  offer.on_tunnel |= net::is_on_tunnel(spec.addresses(), spec.interfaces);
  if (!offer.on_tunnel) return offer;
  log_info("paths: the job is on a tunnel, and its messages stay in it");
  if (spec.link == "auto") spec.link = "tcp";
  return offer;
}

// A rank whose move may have committed may have finished elsewhere.
bool has_running_rank(const protocol::NodeReport& node) {
  return std::ranges::any_of(node.ranks, [&](const protocol::RankReport& rank) {
    return !rank.exited && std::ranges::none_of(node.moves, [&](const protocol::MoveReport& move) {
      return move.rank == rank.rank && move.source == node.node &&
             (move.in_doubt || move.phase >= protocol::MovePhase::commit);
    });
  });
}

}  // namespace

struct Job::Parts {
  Parts(net::Loop& loop, protocol::Offer offer, const net::Credentials& credentials,
        Incarnation incarnation, home::Service& service, net::Task over)
      : spec(std::move(offer.spec)),
        permit(offer.permit),
        rejoins(offer.running),
        inherited_holds(std::move(offer.holds)),
        on_over(std::move(over)),
        home_service(service),
        mesh(loop, credentials, offer.nodes.first, spec.addresses(), incarnation),
        context{loop,
                mesh,
                spec,
                credentials,
                offer.nodes.first,
                incarnation,
                offer.on_tunnel,
                service.log_of(spec.id, spec.nodes[offer.nodes.first].name)},
        tree(context, !rejoins, std::move(offer.predecessors), offer.replaced, tree_handlers()),
        output(context, tree, SpoolLimit(memory_gauge(context), Clock::now())),
        ranks(context, output, rank_handlers()),
        link_broker(context, ranks, tree),
        moves(context, ranks, output, tree, link_broker, commands),
        slow_node_watch(context, ranks, tree, moves, link_broker.paths()),
        obstacle_watch(context, ranks, tree),
        software_watch(context, ranks),
        health_command(context, tree, moves),
        suspension_watch(context, tree),
        spreading(context, ranks, tree, moves),
        boards(context.loop, ranks),
        group_memory(ranks),
        message_room(context, tree),
        reunions(context, ranks, tree, moves, group_memory),
        drain_socket(context, tree, moves, [this] { return own_report(); }),
        contact(loop, {spec.name, credentials, spec.nodes}),
        contact_check(loop),
        quit_deadline(loop),
        quit_question(loop) {
    output.ask_whether_stopped([this](Rank rank) { return ranks.is_stopped(rank); });
    output.on_settled([this] { leave_if_finished(); });
    mesh.on_trouble([this](NodeId node, const Error& error) { log_trouble(node, error); });
    serve_commands();
    home_service.begin_job(spec, context.self, {credentials, permit}, !rejoins);
    check_contact_later();
    keep_time_limit();
  }

  void keep_time_limit() {
    if (!spec.time_limit) return;
    time_limit.after(spec.time_limit->length - spec.time_limit->used,
                     [this] { stop_if_unfinished(); });
  }

  // Only a rank of its own shows a node that the job has not ended while it was cut off or paused.
  void stop_if_unfinished() {
    if (ending) return;
    if (has_running_rank(own_report())) return tree.order_stop(job_exit_at(*spec.time_limit));
    time_limit.after(timeouts::heartbeat_interval_max, [this] { stop_if_unfinished(); });
  }

  void serve_commands() {
    commands.subscribe<protocol::LaunchRequest>(
        net::Topic::launch, [this](Caller caller, const protocol::LaunchRequest& request) {
          if (const auto connection = caller.lock())
            reply(*connection, answer(request, *connection));
        });
    commands.subscribe<protocol::StatusRequest>(
        net::Topic::status,
        [this](Caller caller, protocol::StatusRequest request) { tell_status(caller, request); });
    commands.subscribe<protocol::HistoryRequest>(net::Topic::history, [this](Caller caller, auto) {
      if (const auto connection = caller.lock())
        connection->send(net::Topic::history, tree.history());
    });
    commands.subscribe<protocol::StopRequest>(net::Topic::stop,
                                              [this](Caller caller, const auto& request) {
                                                tree.order_stop(request.job_exit);
                                                if (const auto connection = caller.lock())
                                                  connection->send_bytes(net::Topic::stop, {});
                                              });
  }

  // Limits the rate of the warning, because a node that is gone is dialed again and again.
  void log_trouble(NodeId node, const Error& error) {
    if (ending || Clock::now() < next_trouble_line[node]) return;
    next_trouble_line[node] = Clock::now() + timeouts::connection_warning_interval;
    log_warning("no connection to {}: {}",
                node < spec.node_count() ? spec.nodes[node].name : "the launcher", error.message);
  }

  Tree::Handlers tree_handlers() {
    return {.own_report = [this] { return own_report(); },
            .on_signal = [this](int number) { take_launchers_signal(number); },
            .on_job_exit = [this](const protocol::JobExit&) { end(); },
            .on_absent = [this](const protocol::tree::Absent& absent) { invite(absent); },
            .on_replaced = [this] { contact.remove(ContactPublisher::Removal::only_key, on_over); },
            .on_node_timeout = [this](Duration timeout) { use_node_timeout(timeout); },
            .on_new_machine = [this](const auto& replacement) { use_machine(replacement); },
            .on_hold_news = [this](const auto& entry) { hear_of_hold(entry); },
            .own_step_signals = [this] { return ranks.step_signals().own(); },
            .on_step_signals = [this](const auto& log) { take_step_signals(log); }};
  }

  // An offer that still waits for its node has the earlier holds. The next has the new ones.
  void hear_of_hold(const protocol::ledger::Entry& entry) {
    const NodeId node = protocol::ledger::node_of(entry);
    invitations.erase(node);
    if (node == context.self) moves.hear_of_holds({entry});
  }

  void use_machine(const protocol::ledger::Replacement& replacement) {
    if (!protocol::ledger::apply(replacement, spec.nodes)) return;
    mesh.readdress(replacement.node, replacement.machine.address);
    link_broker.paths().forget(replacement.node);
    link_broker.relay().forget(replacement.node);
    home_service.note_nodes(spec);
    contact.update(spec.nodes);
  }

  protocol::LaunchReply replace(const protocol::ledger::Replacement& replacement) {
    if (auto objection = tree.replace(replacement)) return protocol::Declined{*objection};
    const protocol::NodeSpec& machine = replacement.machine;
    const std::string& old = machine.former.back().name;
    const std::string text = machine.is_vacant() ? old + " has been given back"
                             : old.empty()       ? machine.name + " has been borrowed"
                                                 : machine.name + " has taken the place of " + old;
    tree.record(Note{Note::Kind::replaced, text, true});
    return protocol::Accepted{};
  }

  void use_node_timeout(Duration timeout) {
    spec.node_timeout = timeout;
    moves.set_node_timeout(timeout);
    suspension_watch.restart();
  }

  Ranks::Handlers rank_handlers() {
    return {
        .on_message = [this](Rank rank, const auto& message) { route(rank, message); },
        .on_change = [this](Rank rank) { note_change(rank); },
        .on_job_exit = [this](protocol::JobExit job_exit) { tree.stop_job(std::move(job_exit)); }};
  }

  protocol::NodeReport own_report() const {
    protocol::NodeReport report{.node = context.self,
                                .incarnation = context.incarnation,
                                .pid = getpid(),
                                .boot = boot_number()};
    report.allocation = own_allocation();
    report.ranks = ranks.reports();
    report.quitting = quitting || drain_on_sigterm.has_value();
    report.networks = link_broker.paths().networks_in_use();
    report.has_news_of_files = has_tried_home && home_service.has_news(spec.id);
    report.store_entries = context.store_log->ask(&home::StoreTable::for_report);
    moves.describe(report);
    slow_node_watch.describe(report);
    return report;
  }

  void route(Rank rank, const protocol::FromRank& message) {
    if (const auto* dial = std::get_if<protocol::Dial>(&message)) link_broker.dial(rank, *dial);
    if (const auto* ask = std::get_if<protocol::AskForRelay>(&message))
      link_broker.relay().give_port(rank, *ask);
    if (const auto* rdma = std::get_if<protocol::RdmaState>(&message)) note_rdma(rank, *rdma);
    if (std::holds_alternative<protocol::FreezeQuestion>(message)) tell_of_freezes(rank);
    if (const auto* ask = std::get_if<protocol::AskForSeat>(&message)) boards.give_seat(rank, *ask);
    group_memory.on_rank_message(rank, message);
    reunions.watch_requests();
    moves.on_rank_message(rank, message);
    slow_node_watch.on_rank_message(rank, message);
  }

  void tell_of_freezes(Rank rank) {
    tree.locate(rank, [this, rank](const Tree::RankPosition& position) {
      ranks.tell(rank, protocol::FreezeAnswer{position.amid_freezes, message_room.bytes_for(rank)});
    });
  }

  // All ranks of a node tend to meet the same fault.
  void note_rdma(Rank rank, const protocol::RdmaState& rdma) {
    log_debug("rank {}: its RDMA port is '{}'", rank, rdma.port);
    if (rdma.fallback.empty()) return;
    log_warning("rank {}: falls back to TCP: {}", rank, rdma.fallback);
    if (Clock::now() < next_fallback_note) return;
    next_fallback_note = Clock::now() + timeouts::rdma_warning_interval;
    tree.record(Note{Note::Kind::fallback, rdma.fallback, true});
  }

  void note_change(Rank rank) {
    link_broker.on_rank_change(rank);
    moves.on_rank_change(rank);
    obstacle_watch.on_rank_change(rank);
    software_watch.on_rank_change(rank);
    home_service.note_stores(spec.id, moves.stores());
    home_service.note_real_paths(spec.id,
                                 std::ranges::any_of(ranks.reports(), [this](const auto& report) {
                                   const auto process = ranks.process(report.rank);
                                   return !report.exited && process && !process->store();
                                 }));
    if (ranks.find(rank)) tree.report_now();  // a move itself reports a rank that leaves
    leave_if_finished();
  }

  protocol::LaunchReply answer(const protocol::LaunchRequest& request,
                               const net::Connection& connection) {
    if (std::holds_alternative<protocol::Dismiss>(request)) return dismiss();
    if (std::holds_alternative<protocol::Stay>(request)) return stay();
    if (std::holds_alternative<protocol::Ping>(request))
      return protocol::Serving{.this_job = true,
                               .replacements = spec.count_replacements(),
                               .has_ended = ending && !tree.has_given_up(),
                               .misses_ranks = misses_ranks(),
                               .has_running_rank = !ending && ranks.any_alive()};
    if (std::holds_alternative<protocol::AskBoot>(request))
      return protocol::Boot{boot_number(), context.incarnation,
                            drain_on_sigterm || is_shutdown_scheduled(),
                            moves.holds().boot_of(Holder::roll), moves.holds().describe()};
    if (const auto* order = std::get_if<protocol::Replace>(&request))
      return replace(order->replacement);
    if (const auto* note = std::get_if<protocol::WriteLedger>(&request)) {
      std::visit([this](const auto& entry) { tree.write(entry); }, note->entry);
      return protocol::Accepted{};
    }
    if (std::holds_alternative<protocol::AskSpec>(request)) return spec;
    if (std::holds_alternative<protocol::AskAddresses>(request)) return tell_addresses();
    if (std::holds_alternative<protocol::AskDisks>(request))
      return protocol::Disks{
          image::local::describe_disks().map(encode<image::local::Disks>).value_or(Bytes())};
    if (const auto* question = std::get_if<protocol::AskInterfaces>(&request))
      return link_broker.paths().tell_interfaces(question->asker);
    if (const auto* trial = std::get_if<protocol::TryPath>(&request))
      return protocol::PathTried{net::ends_at_callee(connection.socket()), trial->padding};
    if (const auto* claim = std::get_if<protocol::ClaimWatch>(&request)) return grant(*claim);
    if (const auto* setting = std::get_if<protocol::SetNodeTimeout>(&request)) {
      tree.set_node_timeout(setting->node_timeout);
      return protocol::Accepted{};
    }
    if (const auto* down = std::get_if<protocol::NodesDown>(&request)) {
      for (const NodeId node : down->nodes) tree.note_down(node);
      return protocol::Accepted{};
    }
    return protocol::Declined{"its agent already serves this job"};
  }

  // During the launch, the ranks have yet to be counted.
  bool misses_ranks() const {
    return tree.has_given_up() ||
           (!tree.sees_every_rank() && (rejoins || tree.guess_overview().facts.launched));
  }

  protocol::LaunchReply grant(protocol::ClaimWatch claim) {
    if (!claim.takes_over && claim.watch != watch && Clock::now() < watch_claimed_until)
      return protocol::WatchClaimed{false};
    watch = claim.watch;
    watch_claimed_until = Clock::now() + timeouts::watch_claim;
    return protocol::WatchClaimed{true};
  }

  protocol::Addresses tell_addresses() const {
    protocol::Addresses known;
    for (const protocol::NodeSpec& node : spec.nodes)
      known.ips.push_back(net::last_found_ip(context.loop, node.address));
    return known;
  }

  // `ferry watch` has seen that Slurm has suspended an allocation of the job.
  protocol::LaunchReply stay() {
    if (spec.agents.launcher == protocol::Launcher::slurm) tree.excuse_silence();
    return protocol::Accepted{};
  }

  protocol::LaunchReply dismiss() const {
    if (!moves.is_drained()) return protocol::Declined{"it is not drained"};
    on_over();
    return protocol::Accepted{};
  }

  void tell_status(const Caller& caller, protocol::StatusRequest request) {
    tree.collect_status(request, [caller](const protocol::StatusReply& status) {
      if (const auto connection = caller.lock()) connection->send(net::Topic::status, status);
    });
  }

  // Offers the running job to an absent node. If the node's agent has restarted, it joins as an
  // empty spare.
  void invite(const protocol::tree::Absent& absent) {
    const NodeId node = absent.node;
    if (ending || invitations.contains(node)) return;
    protocol::Offer offer{FERRY_VERSION,
                          spec,
                          {node, node + 1},
                          permit,
                          true,
                          absent.predecessors,
                          absent.replaced,
                          context.on_tunnel,
                          absent.holds};
    if (spec.time_limit) offer.spec.time_limit->used += Clock::now() - joined_at;
    invitations[node] = request(context.loop, spec.nodes.at(node).address, context.credentials,
                                offer, timeouts::rejoin_offer,
                                [this, node](const Result<Response>&) { invitations.erase(node); });
  }

  // Somebody may have cleaned up too eagerly. To a node that is cut off, the end of the job looks
  // the same. So it does to a node that has just woken, and still believes what it knew before.
  void check_contact_later() {
    const Instant due = Clock::now() + timeouts::contact_check_interval;
    contact_check.at(due, [this, due] {
      const bool cut_off = ending ? tree.has_given_up() : !tree.sees_every_rank();
      if (!cut_off && Clock::now() < due + timeouts::tree_silence_max) contact.restore();
      check_contact_later();
    });
  }

  // Slurm's SIGTERM, as at a time limit, says nothing about this node's disks.
  void note_risk() {
    if (!drain_on_sigterm || spec.agents.launcher != protocol::Launcher::slurm)
      home_service.note_risk(spec.id, moves.is_at_risk());
  }

  // The ledger has the holds of nodes whose agents have left, too. A roll may reboot or reinstall.
  // A store names the machine that its files have left, which may have been replaced since.
  std::set<std::string> nodes_at_risk() const {
    using protocol::ledger::Holder;
    protocol::ledger::Ledger ledger;
    ledger.merge(tree.guess_overview().ledger_entries);
    std::vector holders{Holder::health, Holder::roll, Holder::other_roll};
    if (spec.agents.launcher != protocol::Launcher::slurm) holders.push_back(Holder::sigterm);
    std::set<std::string> names;
    for (NodeId node = 0; node < spec.node_count(); ++node) {
      if (std::ranges::none_of(holders, [&](Holder each) { return ledger.is_held(node, each); }))
        continue;
      names.insert(spec.nodes[node].name);
      for (const auto& machine : spec.nodes[node].former) names.insert(machine.name);
    }
    return names;
  }

  void end() {
    ending = true;
    check_contact_later();
    invitations.clear();
    if (drain_on_sigterm || has_had_jobs_sigterm()) finish_soon();
    note_risk();
    moves.end();
    if (is_stopped_by_command() && ranks.is_in_grace()) ranks.grant_grace(default_grace_end);
    ranks.end_all(grace_for(spec, tree.ending()));
    if (drain_on_sigterm) moves.rescue_output();
    leave_if_finished();
  }

  void leave_if_finished() {
    if (!ending || leaving || ranks.any_alive()) return;
    if (!has_tried_home && !moves.stores().empty()) return bring_files_home();
    home_service.note_ranks_gone(spec.id);
    if (!output.settled()) return;
    leaving = true;
    tree.leave([this] {
      if (tree.may_have_missed_stop() && spec.agents.launcher != protocol::Launcher::stand_in)
        hand_stop_over({spec.name, context.credentials, spec.nodes}, tree.launcher());
      finish();
    });
  }

  // The first nodes' agents stay meanwhile, since the root dismisses nobody before all have left.
  void bring_files_home() {
    if (homeward) return;
    home_service.note_first_nodes_at_risk(spec.id, nodes_at_risk());
    homeward = home_service.bring_back(spec.id, moves.stores(), [this] {
      has_tried_home = true;
      leave_if_finished();
    });
  }

  // Slurm sends its SIGTERM to the launcher too, and the ranks get that one.
  void take_launchers_signal(int number) {
    if (number != SIGTERM || !ranks.is_in_grace()) ranks.signal_all(number);
  }

  bool has_had_jobs_sigterm() { return ranks.step_signals().numbered().of(SIGTERM) > 0; }

  // A node of a second allocation has had no SIGTERM itself. It must not outlast the first.
  void take_step_signals(const protocol::tree::StepSignalLog& log) {
    const bool has_sigterm = log.sent.of(SIGTERM) > ranks.step_signals().numbered().of(SIGTERM);
    if (has_sigterm && ranks.any_alive() && !ranks.is_in_grace()) grant_kill_wait();
    ranks.step_signals().on_news(log);
    if (has_sigterm && ending && !quitting) finish_soon();
  }

  // Slurm's SIGTERM may have been a mere warning, and `ferry stop` does not wait for long.
  bool is_stopped_by_command() const {
    return tree.ending() && tree.ending()->job_exit.reason == protocol::reason_of_stop_command;
  }

  // Few ranks need the site's KillWait, so only their agents trouble Slurm's controller for it.
  void grant_kill_wait() {
    const Instant now = Clock::now();
    default_grace_end = now + timeouts::slurm_kill_wait;
    ranks.grant_grace(default_grace_end);
    kill_wait_timer.after(timeouts::slurm_kill_wait / 3, [this, now] {
      if (!ranks.any_alive()) return;
      kill_wait_question =
          scheduler::settings()(context.loop, [this, now](Result<scheduler::Settings> settings) {
            if (settings && settings->kill_wait > timeouts::slurm_kill_wait &&
                !is_stopped_by_command())
              ranks.grant_grace(now + settings->kill_wait);
          });
    });
  }

  void quit(int signal_number) {
    const bool is_under_slurm = spec.agents.launcher == protocol::Launcher::slurm;
    if (is_under_slurm && signal_number == SIGTERM) grant_kill_wait();
    if (ending) moves.rescue_output();
    if (ending) return finish_soon();
    if (signal_number == SIGTERM && !spec.native) return start_drain_on_sigterm();
    if (is_under_slurm) return;  // it is meant for the ranks
    if (ranks.reports().empty()) return on_over();
    finish_soon();
    tree.stop_job({protocol::exit_stopped_by_ferry,
                   fmt::format("the agent of node {} got SIG{} while it hosted ranks",
                               spec.nodes[context.self].name, sigabbrev_np(signal_number))});
  }

  void start_drain_on_sigterm() {
    if (drain_on_sigterm) return;
    note_risk();
    drain_on_sigterm.emplace(context, ranks, tree, moves, [this] {
      if (!ending) on_over();
    });
  }

  // Without this deadline, output that no launcher takes would keep the agent alive for a day.
  void finish_soon() {
    quitting = true;
    // Agents that quit together have all said so by then.
    quit_question.after(timeouts::agent_quit / 2, [this] { ask_whether_others_stay(); });
    quit_deadline.after(timeouts::agent_quit, [this] {
      ranks.is_in_grace() && ranks.any_alive() ? finish_soon() : save_and_finish();
    });
  }

  // A node that has given up may not know how the job has ended.
  void save_and_finish(Instant limit = Clock::now() + timeouts::agent_quit / 2) {
    if (!moves.close_rescue() && Clock::now() < limit)
      return quit_deadline.after(timeouts::output_tick, [this, limit] { save_and_finish(limit); });
    std::set<Rank> kept;
    for (const protocol::RankReport& report : ranks.reports()) kept.insert(report.rank);
    for (const Rank rank : moves.rescued_ranks()) kept.erase(rank);
    quit_deadline.after(timeouts::output_save, [this] { finish(others_stay); });
    output.save_before_quitting(kept, !others_stay && !tree.has_given_up(),
                                [this] { finish(others_stay); });
  }

  void ask_whether_others_stay() {
    tree.request_cluster_view([this](const std::vector<protocol::NodeView>& nodes) {
      others_stay = std::ranges::any_of(nodes, [](const protocol::NodeView& node) {
        return node.in_touch && !node.report.quitting;
      });
    });
  }

  void finish(bool leaves_early = false) {
    contact_check.cancel();
    // On a shared file system the contact is also that of the nodes that may be going on. But
    // this node may have restored it after the job's end, before it knew that it was cut off.
    using enum ContactPublisher::Removal;
    const bool others_go_on = leaves_early || tree.has_given_up() ||
                              (!moves.rescued_ranks().empty() && !output.settled());
    contact.remove(others_go_on ? if_restored : always, on_over);
  }

  protocol::JobSpec spec;  // only its node timeout and its other nodes change
  const net::Signature permit;
  const bool rejoins;
  const protocol::ledger::Entries inherited_holds;
  net::Task on_over;
  home::Service& home_service;
  net::Pending homeward;
  bool has_tried_home = false;
  bool ending = false;
  bool leaving = false;
  bool quitting = false;     // finish_soon() was called
  bool others_stay = false;  // as the root said since: some agent is not quitting
  std::map<NodeId, Instant> next_trouble_line;
  Instant next_fallback_note;
  std::uint64_t watch = 0;  // the last whose claim was granted
  Instant watch_claimed_until;
  net::Mesh mesh;
  Context context;
  Commands commands;
  Tree tree;
  Output output;
  Ranks ranks;
  LinkBroker link_broker;
  Moves moves;
  SlowNodeWatch slow_node_watch;
  ObstacleWatch obstacle_watch;
  SoftwareWatch software_watch;
  HealthCommand health_command;
  SuspensionWatch suspension_watch;
  Spreading spreading;
  Boards boards;
  GroupMemoryRequests group_memory;
  MessageRoom message_room;
  Reunions reunions;
  LocalDrainSocket drain_socket;
  std::optional<DrainOnSigterm> drain_on_sigterm;
  std::map<NodeId, net::Pending> invitations;
  ContactPublisher contact;
  net::Timer contact_check;
  net::Timer quit_deadline;
  net::Timer quit_question;
  net::Timer time_limit{context.loop};
  net::Timer kill_wait_timer{context.loop};
  net::Pending kill_wait_question;
  Instant default_grace_end;
  const Instant joined_at = Clock::now();
};

Job::Job(net::Loop& loop, protocol::Offer offer, const net::Credentials& credentials,
         home::Service& home_service, net::Task on_over) {
  const Incarnation incarnation =
      make_incarnation(offer.spec.nodes[offer.nodes.first].generation(), random_number());
  parts_ = std::make_unique<Parts>(loop, with_tunnel_noted(std::move(offer)), credentials,
                                   incarnation, home_service, std::move(on_over));
}

Job::~Job() = default;

const protocol::JobSpec& Job::spec() const {
  return parts_->spec;
}

NodeId Job::self() const {
  return parts_->context.self;
}

bool Job::ending() const {
  return parts_->ending;
}

std::optional<protocol::tree::Ending> Job::binding_ending() const {
  return parts_->tree.has_given_up() ? std::nullopt : parts_->tree.ending();
}

bool Job::is_still_looking() const {
  return parts_->rejoins && !parts_->tree.has_met_the_job() && !parts_->moves.is_busy() &&
         parts_->ranks.reports().empty();
}

std::vector<Party> Job::unreported_holds() const {
  const bool was_alone = parts_->tree.has_given_up() || is_still_looking();
  return was_alone ? parts_->moves.holds().parties() : std::vector<Party>();
}

void Job::drain(Party party, std::string cause) {
  parts_->moves.drain_unasked(party, {.cause = std::move(cause)}, [](const auto&) {});
}

void Job::start() {
  if (!parts_->rejoins) return parts_->ranks.start_first_ranks();
  parts_->tree.record(Note{Note::Kind::rejoined});
  parts_->moves.hear_of_holds(parts_->inherited_holds);
}

void Job::quit(int signal_number) {
  parts_->quit(signal_number);
}

void Job::take_step_signal(int number) {
  parts_->ranks.step_signals().on_own_signal(number);
  parts_->tree.report_now();
}

void Job::adopt_node(NodeId caller, Incarnation incarnation,
                     std::shared_ptr<net::Connection> connection) {
  parts_->tree.adopt({caller, incarnation}, std::move(connection));
}

void Job::adopt_command(std::shared_ptr<net::Connection> connection) {
  parts_->commands.adopt(std::move(connection));
}

void Job::adopt_stream(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream> stream) {
  if (ticket == link_probe_ticket)
    return parts_->slow_node_watch.on_probe_stream(std::move(stream));
  parts_->moves.on_stream(caller, ticket, std::move(stream));
}

void Job::deliver_key(const std::string& public_key, std::weak_ptr<net::Connection> caller) {
  parts_->contact.deliver_key(public_key,
                              [caller = std::move(caller)](const Result<std::string>& delivery) {
                                const auto connection = caller.lock();
                                if (!connection) return;
                                if (delivery)
                                  return reply(*connection, protocol::EncryptedKey{*delivery});
                                reply(*connection, protocol::Declined{delivery.error().message});
                              });
}

std::vector<protocol::Interface> Job::tell_interfaces(NodeId asker) const {
  return parts_->link_broker.paths().tell_interfaces(asker);
}

void Job::adopt_link(Fd socket, ByteView unchecked_hello) {
  parts_->link_broker.answer(std::move(socket), unchecked_hello);
}

}  // namespace ferry::agent
