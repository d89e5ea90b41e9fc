#include "agent/daemon/job.h"

#include <unistd.h>

#include <algorithm>

#include "agent/boot.h"
#include "agent/daemon/job_parts.h"
#include "agent/request.h"
#include "base/log.h"
#include "base/random.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/job.h"
#include "base/timeouts/network.h"
#include "base/timeouts/rejoin.h"
#include "net/tunnels.h"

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

}  // namespace

Job::Parts::Parts(net::Loop& loop, protocol::Offer offer, const net::Credentials& credentials,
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
      hidden_files(context, tree),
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
  home_service.begin_job(spec, context.self, {credentials, permit}, !rejoins, early_host());
  check_contact_later();
  keep_time_limit();
}

// Limits the rate of the warning, because a node that is gone is dialed again and again.
void Job::Parts::log_trouble(NodeId node, const Error& error) {
  if (ending || Clock::now() < next_trouble_line[node]) return;
  next_trouble_line[node] = Clock::now() + timeouts::connection_warning_interval;
  log_warning("no connection to {}: {}",
              node < spec.node_count() ? spec.nodes[node].name : "the launcher", error.message);
}

home::EarlyHost Job::Parts::early_host() {
  const auto rank_processes = [this] {
    std::vector<int> pids;
    for (const protocol::RankReport& report : ranks.reports()) {
      const auto process = ranks.process(report.rank);
      if (!report.exited && process) pids.push_back(process->keeper_pid());
    }
    return pids;
  };
  return {
      [this] { return moves.is_busy(); }, rank_processes, memory_gauge(context),
      [this](std::string text) { tree.record(Note{Note::Kind::outdated, std::move(text), true}); }};
}

Tree::Handlers Job::Parts::tree_handlers() {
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
void Job::Parts::hear_of_hold(const protocol::ledger::Entry& entry) {
  const NodeId node = protocol::ledger::node_of(entry);
  invitations.erase(node);
  if (node == context.self) moves.hear_of_holds({entry});
}

void Job::Parts::use_machine(const protocol::ledger::Replacement& replacement) {
  if (!protocol::ledger::apply(replacement, spec.nodes)) return;
  mesh.readdress(replacement.node, replacement.machine.address);
  link_broker.paths().forget(replacement.node);
  link_broker.relay().forget(replacement.node);
  home_service.note_nodes(spec);
  contact.update(spec.nodes);
}

void Job::Parts::use_node_timeout(Duration timeout) {
  spec.node_timeout = timeout;
  moves.set_node_timeout(timeout);
  suspension_watch.restart();
}

Ranks::Handlers Job::Parts::rank_handlers() {
  return {
      .on_message = [this](Rank rank, const auto& message) { route(rank, message); },
      .on_change = [this](Rank rank) { note_change(rank); },
      .on_job_exit = [this](protocol::JobExit job_exit) { tree.stop_job(std::move(job_exit)); }};
}

protocol::NodeReport Job::Parts::own_report() const {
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
  report.disk_copy.hidden_files = hidden_files.description();
  slow_node_watch.describe(report);
  return report;
}

void Job::Parts::route(Rank rank, const protocol::FromRank& message) {
  if (const auto* dial = std::get_if<protocol::Dial>(&message)) link_broker.dial(rank, *dial);
  if (std::holds_alternative<protocol::AskForRelay>(message)) link_broker.relay().give_port(rank);
  if (const auto* rdma = std::get_if<protocol::RdmaState>(&message)) note_rdma(rank, *rdma);
  if (const auto* ask = std::get_if<protocol::FreezeQuestion>(&message))
    tell_of_freezes(rank, *ask);
  if (const auto* ask = std::get_if<protocol::AskForSeat>(&message)) boards.give_seat(rank, *ask);
  group_memory.on_rank_message(rank, message);
  reunions.watch_requests();
  moves.on_rank_message(rank, message);
  slow_node_watch.on_rank_message(rank, message);
}

void Job::Parts::tell_of_freezes(Rank rank, protocol::FreezeQuestion question) {
  tree.locate(rank, [this, rank, question](const Tree::RankPosition& position) {
    ranks.tell(rank, protocol::FreezeAnswer{position.amid_freezes,
                                            message_room.bytes_for(rank, question.stands_still)});
  });
}

// All ranks of a node tend to meet the same fault.
void Job::Parts::note_rdma(Rank rank, const protocol::RdmaState& rdma) {
  log_debug("rank {}: its RDMA port is '{}'", rank, rdma.port);
  if (rdma.fallback.empty()) return;
  log_warning("rank {}: falls back to TCP: {}", rank, rdma.fallback);
  if (Clock::now() < next_fallback_note) return;
  next_fallback_note = Clock::now() + timeouts::rdma_warning_interval;
  tree.record(Note{Note::Kind::fallback, rdma.fallback, true});
}

void Job::Parts::note_change(Rank rank) {
  link_broker.on_rank_change(rank);
  moves.on_rank_change(rank);
  obstacle_watch.on_rank_change(rank);
  software_watch.on_rank_change(rank);
  if (!ranks.find(rank) && context.is_first_node_of(rank)) hidden_files.on_departure();
  home_service.note_stores(spec.id, moves.stores());
  home_service.note_real_paths(spec.id,
                               std::ranges::any_of(ranks.reports(), [this](const auto& report) {
                                 const auto process = ranks.process(report.rank);
                                 return !report.exited && process && !process->store();
                               }));
  if (ranks.find(rank)) tree.report_now();  // a move itself reports a rank that leaves
  leave_if_finished();
}

// Offers the running job to an absent node. If the node's agent has restarted, it joins as an
// empty spare.
void Job::Parts::invite(const protocol::tree::Absent& absent) {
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
  invitations[node] = request(context.loop, spec.nodes.at(node).address, context.credentials, offer,
                              timeouts::rejoin_offer,
                              [this, node](const Result<Response>&) { invitations.erase(node); });
}

// Somebody may have cleaned up too eagerly. To a node that is cut off, the end of the job looks
// the same. So it does to a node that has just woken, and still believes what it knew before.
void Job::Parts::check_contact_later() {
  const Instant due = Clock::now() + timeouts::contact_check_interval;
  contact_check.at(due, [this, due] {
    const bool cut_off = ending ? tree.has_given_up() : !tree.sees_every_rank();
    if (!cut_off && Clock::now() < due + timeouts::tree_silence_max) contact.restore();
    check_contact_later();
  });
}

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
