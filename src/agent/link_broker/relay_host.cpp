#include "agent/link_broker/relay_host.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/catching.h"
#include "base/log.h"
#include "base/random.h"
#include "base/timeouts/network.h"
#include "base/timeouts/relay.h"
#include "link/boxes.h"
#include "link/relay.h"

namespace ferry::agent {
namespace {

using protocol::relay::Switchboard;

// In a Call, for both ends.
constexpr Rank whole_node = UINT32_MAX;

net::Signature sign_welcome(const net::Key& key, const protocol::Welcome& welcome) {
  return key.sign("trunk welcome", encode(welcome));
}

}  // namespace

struct RelayHost::Dial {
  net::Timer deadline;
  OutgoingCall call;
};

struct RelayHost::Answered {
  Line line;
  net::Signature expected;
  net::Timer deadline;
  std::optional<net::Watch> watch;
};

RelayHost::RelayHost(Context& context, Ranks& ranks, PathFinder& paths, Inboxes& inboxes)
    : context_(context),
      ranks_(ranks),
      paths_(paths),
      inboxes_(inboxes),
      ranks_on_node_(static_cast<std::uint32_t>(context.spec.most_ranks_at_launch())) {}

RelayHost::~RelayHost() = default;

Result<> RelayHost::start() {
  inbox_memory_ = FERRY_TRY(make_inbox_memory());
  inbox_ = FERRY_TRY(link::Inbox::map(inbox_memory_->get()));
  Switchboard switchboard(context_.self, context_.spec.node_count(), context_.spec.first_nodes);
  for (const auto& [rank, location] : moved_) switchboard.learn(rank, location);
  const auto want_trunk = [&loop = context_.loop, alive = std::weak_ptr(alive_)](NodeId node) {
    loop.post([alive, node] {
      if (const auto host = alive.lock()) (*host)->dial(node);
    });
  };
  relay_ = FERRY_TRY(
      catching([&] { return link::Relay::start(std::move(switchboard), inbox_, want_trunk); }));
  return {};
}

// A rank that has been told to flush asks again when it resumes.
void RelayHost::give_port(Rank rank) {
  const std::optional<protocol::RankReport> report = ranks_.find(rank);
  if (!report || report->exited || ranks_.awaits_resume(rank)) return;
  Result<Line> line = make_port(*report);
  if (!line) log_warning("rank {}: all its links will be direct: {}", rank, line.error().message);
  const protocol::RelayAnswer answer{context_.self, ranks_on_node_};
  std::vector<Fd> descriptors = line ? descriptors_for_rank(std::move(*line)) : std::vector<Fd>();
  if (Fd boxes = share_boxes(report->program.number); boxes && !descriptors.empty())
    descriptors.push_back(std::move(boxes));
  ranks_.tell(rank, answer, std::move(descriptors));
}

// Each MPI program of a rank's script numbers its frames anew, so no two may share boxes.
Fd RelayHost::share_boxes(std::uint32_t program) {
  // On larger nodes, the ranks that share a box are seldom each other's neighbours.
  constexpr std::uint32_t ranks_on_node_max = 16;
  if (ranks_on_node_ > ranks_on_node_max || program < program_of_boxes_) return {};
  if (std::exchange(program_of_boxes_, program) < program || !boxes_)
    boxes_ = link::Boxes::make_memory().value_or(Fd());
  return Fd(fcntl(boxes_.get(), F_DUPFD_CLOEXEC, 0));
}

// A child of the rank may keep the port's socket open, and calls would then wait for ever.
void RelayHost::on_rank_change(Rank rank) {
  const std::optional<protocol::RankReport> report = ranks_.find(rank);
  if (relay_ && (!report || report->exited || !has_mpi_process(report->stage)))
    relay_->remove_port(rank);
}

Result<Line> RelayHost::make_port(const protocol::RankReport& report) {
  if (!relay_) FERRY_TRY(start());
  const InboxMemory ranks_inbox = FERRY_TRY(inboxes_.of(report.rank, report.program.number));
  auto [own, ranks] = FERRY_TRY(make_local_line(inbox_memory_, ranks_inbox));
  FERRY_TRY(link::size_rings(own.ring.get(), link::Relay::port_ring_bytes));
  const auto peer_inbox = FERRY_TRY(link::Inbox::map(ranks_inbox->get()));
  auto port = FERRY_TRY(
      link::make_ring_link(std::move(own.socket), own.ring.get(), {true, inbox_, peer_inbox}));
  relay_->add_port(report.rank, report.epoch, report.program.number, std::move(port));
  return std::move(ranks);
}

void RelayHost::learn(const protocol::directory::RankLocation& news) {
  if (news.location.epoch == 0 || news.location.epoch <= moved_[news.rank].epoch) return;
  moved_[news.rank] = news.location;
  if (relay_) relay_->tell([news](Switchboard& board) { board.learn(news.rank, news.location); });
}

void RelayHost::set_held(Rank rank, bool is_held) {
  if (relay_) relay_->tell([=](Switchboard& board) { board.set_held(rank, is_held); });
}

void RelayHost::departed(Rank rank, Location location) {
  moved_[rank] = location;
  if (relay_) relay_->tell([=](Switchboard& board) { board.departed(rank, location); });
}

void RelayHost::retire() {
  if (relay_) relay_->close_trunks();
}

void RelayHost::forget(NodeId node) {
  if (relay_) relay_->close_trunk(node);
}

// Trunks get a quarter of the agent's descriptors.
bool RelayHost::has_room_for_trunk() const {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return relay_->connections() + dials_.size() + answered_.size() < limit.rlim_cur / 4;
}

void RelayHost::dial(NodeId node) {
  if (!has_room_for_trunk()) return give_up(node);
  const Call call{.caller = {whole_node, {context_.self}},
                  .callee = {whole_node, {node}},
                  .serial = random_number()};
  const auto report = [this, node](const auto& progress) { on_progress(node, progress); };
  dials_[node].reset(new Dial{
      // NOLINT(modernize-make-unique): its members cannot be moved
      net::Timer(context_.loop),
      {context_.loop, context_.credentials.key, seal_call(context_.credentials, call), report}});
  dials_[node]->deadline.after(timeouts::link_connect, [this, node] { give_up(node); });
  dials_[node]->call.dial(paths_, node, context_.spec.nodes[node].address);
}

void RelayHost::on_progress(NodeId node, const OutgoingCall::Progress& progress) {
  Dial& dial = *dials_.at(node);
  if (std::holds_alternative<OutgoingCall::HelloSent>(progress))
    return dial.deadline.after(timeouts::trunk_answer, [this, node] { give_up(node); });
  const auto* const welcome = std::get_if<protocol::Welcome>(&progress);
  Line line = dial.call.take_line();
  if (welcome == nullptr || !write_at_once(line, sign_welcome(context_.credentials.key, *welcome)))
    return give_up(node);
  add_trunk(node, std::move(line));
  dials_.erase(node);
}

void RelayHost::give_up(NodeId node) {
  log_debug("relay: cannot make a trunk to node {}", node);
  relay_->fail_trunk(node);
  dials_.erase(node);
}

bool RelayHost::is_for_trunk(const Call& call) {
  return call.callee.rank == whole_node;
}

// Behind NAT or a proxy links stay direct, since only those notice that it swallows their bytes.
void RelayHost::answer(Line line, const Hello& hello, const Call& call) {
  const NodeId node = call.caller.location.node;
  if (!is_tied(hello) || call.callee.location.node != context_.self ||
      node >= context_.spec.node_count() || !ranks_.any_alive())
    return;
  if ((!relay_ && !start()) || !has_room_for_trunk()) return;
  const net::Key& key = context_.credentials.key;
  const protocol::Welcome welcome{welcome_proof(key, hello), random_number()};
  if (!write_at_once(line, encode(welcome))) return;
  // NOLINTNEXTLINE(modernize-make-unique): its members cannot be moved
  answered_[node].reset(
      new Answered{std::move(line), sign_welcome(key, welcome), net::Timer(context_.loop), {}});
  Answered& answered = *answered_[node];
  answered.deadline.after(timeouts::trunk_answer, [this, node] { answered_.erase(node); });
  answered.watch.emplace(context_.loop, answered.line.socket.get());
  answered.watch->when_readable([this, node] { read_proof(node); });
}

// The proof is the first write after the caller's hello has been answered, so it comes in one
// piece.
void RelayHost::read_proof(NodeId node) {
  const std::unique_ptr<Answered> answered = std::move(answered_.extract(node).mapped());
  answered->watch.reset();
  net::Signature found{};
  if (read(answered->line.socket.get(), found.data(), found.size()) != std::ssize(found) ||
      !net::equal_in_constant_time(found, answered->expected))
    return log_debug("relay: closed a trunk from node {} that has not proved the job's key", node);
  add_trunk(node, std::move(answered->line));
}

void RelayHost::add_trunk(NodeId node, Line line) {
  net::stop_probing(line.socket.get());
  relay_->add_trunk(node, link::make_tcp_link(std::move(line.socket)));
}

}  // namespace ferry::agent
