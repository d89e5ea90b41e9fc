#include "cli/console/console.h"

#include <csignal>

#include "agent/stop_handover.h"
#include "agent/tree/membership.h"
#include "agent/tree/wait_notice.h"
#include "base/log.h"
#include "base/timeouts/job.h"
#include "cli/console/feed.h"
#include "cli/console/full_disk.h"
#include "cli/console/shared_feed.h"
#include "cli/console/terminal.h"
#include "protocol/output/outlet.h"

namespace ferry::cli {

namespace output = protocol::output;
namespace tree = protocol::tree;
using protocol::JobExit;

namespace {

// The time breaks the tie between two launchers that have the same predecessor.
Incarnation next_incarnation(Incarnation predecessor) {
  return std::max<Incarnation>(predecessor + 1, unix_time().count());
}

JobExit job_exit_for_closed_pipe() {
  return {128 + SIGPIPE, "the reader of the job's output has gone"};
}

}  // namespace

struct Console::State {
  State(net::Loop& loop, net::Mesh& job_mesh, const protocol::JobSpec& job_spec,
        Incarnation predecessor, OnEnd end_handler);

  void handle(const tree::Action& action);
  void receive(NodeId from, output::Message message);
  template <class Message>
  void send_back(Message message);
  void acknowledge(output::Receipt receipt);
  void print();
  void on_written(const Result<Written>& outcome);
  void on_closed_pipe();
  bool has_dropped_too_much() const;
  void on_full_disk(std::size_t texts_written);
  void note_written(std::size_t texts);
  void await_ranks_after_suspension();
  void undo_predecessors_stop();
  void conclude();
  bool may_have_missed_stop() const;
  void leave(const std::string& reason);

  net::Mesh& mesh;
  protocol::JobSpec spec;
  const Incarnation incarnation;
  OnEnd on_end;
  std::function<void(const protocol::history::Event&)> on_event;
  net::Task on_new_machine = [] {};
  output::Printer printer;
  std::size_t bytes_done = 0;  // of the first text that the printer has not seen written
  FullDisk full_disk;
  Feed feed;
  std::optional<SharedFeed> shared_feed;  // in place of that
  net::Worker writer;
  net::Timer retry;
  net::Timer wait_for_room;
  net::Timer after_suspension;
  net::Timer after_signal;
  agent::Membership membership;
  bool released = false;
  std::uint64_t dropped_writes = 0;
  bool ends_with_reader = true;
  bool was_suspended = false;  // and has not seen the ranks since
  // The mesh's callbacks outlive this object.
  std::shared_ptr<void> alive = std::make_shared<bool>();
};

Console::State::State(net::Loop& loop, net::Mesh& job_mesh, const protocol::JobSpec& job_spec,
                      Incarnation predecessor, OnEnd end_handler)
    : mesh(job_mesh),
      spec(job_spec),
      incarnation(next_incarnation(predecessor)),
      on_end(std::move(end_handler)),
      printer(spec.label, spec.rank_count()),
      feed(loop, incarnation, [this](output::Input input) { send_back(std::move(input)); }),
      writer(loop),
      retry(loop),
      wait_for_room(loop),
      after_suspension(loop),
      after_signal(loop),
      membership(loop, mesh, spec, {launcher_node, incarnation}, {},
                 [this](const tree::Action& action) { handle(action); }) {
  if (spec.rules.all_ranks_get_input) {
    shared_feed.emplace(loop, incarnation, predecessor == 0, spec.rank_count(),
                        [this](output::Input input) { send_back(std::move(input)); });
  }
  mesh.subscribe<output::Message>(net::Topic::output, [this, weak = std::weak_ptr(alive)](
                                                          NodeId from, output::Message message) {
    if (!weak.expired() && on_end) receive(from, std::move(message));
  });
}

void Console::State::handle(const tree::Action& action) {
  if (std::holds_alternative<tree::Superseded>(action)) {
    leave("another launcher has taken the job over");
  } else if (std::holds_alternative<tree::Released>(action)) {
    released = true;
    print();
  } else if (std::holds_alternative<tree::Signalled>(action)) {
    after_signal.after(0s, [this] { undo_predecessors_stop(); });
  } else if (const auto* learned = std::get_if<tree::Learned>(&action)) {
    on_event(learned->event);
  } else if (const auto* news = std::get_if<tree::MachineReplaced>(&action)) {
    if (!protocol::ledger::apply(news->replacement, spec.nodes)) return;
    mesh.readdress(news->replacement.node, news->replacement.machine.address);
    on_new_machine();
  } else if (const auto* waiting = std::get_if<tree::Waiting>(&action)) {
    say("{}", agent::describe(*waiting, spec, membership.machine()));
  } else if (const auto* over = std::get_if<tree::WaitOver>(&action)) {
    say("{}", agent::describe(*over));
  } else if (const auto* awaited = std::get_if<tree::AwaitingOutput>(&action)) {
    say("the job has ended; waiting for the last output of {}, out of touch", awaited->ranks);
  }
}

void Console::State::receive(NodeId from, output::Message message) {
  // Until its root has answered, this launcher cannot know that it has not been replaced.
  if (!membership->is_attached_to(from)) return;
  if (auto* chunk = std::get_if<output::Chunk>(&message)) {
    if (chunk->launcher != incarnation || chunk->stream.rank >= spec.rank_count()) return;
    chunk->route.push_back(from);
    if (auto receipt = printer.take(std::move(*chunk))) acknowledge(std::move(*receipt));
    print();
  } else if (auto* wanted = std::get_if<output::InputWanted>(&message)) {
    wanted->route.push_back(from);
    shared_feed ? shared_feed->take(std::move(*wanted)) : feed.take(std::move(*wanted));
  }
}

template <class Message>
void Console::State::send_back(Message message) {
  const NodeId next = message.route.back();
  message.route.pop_back();
  mesh.send(next, net::Topic::output, output::Message(std::move(message)));
}

void Console::State::acknowledge(output::Receipt receipt) {
  receipt.launcher = incarnation;
  send_back(std::move(receipt));
}

void Console::State::print() {
  auto texts = printer.next_batch(Clock::now());
  if (!texts.empty()) {
    writer.run(
        [texts = std::move(texts), done = bytes_done] { return write_to_terminal(texts, done); },
        [this](const Result<Written>& outcome) { on_written(outcome); });
  } else if (!printer.empty()) {
    retry.after(timeouts::output_tick, [this] { print(); });
  } else if (released) {
    conclude();
  }
}

// If a reader closes the pipe of `ferry run`, the launcher's rules decide. A lost terminal ends
// only the launcher, and the output waits for the next launcher.
void Console::State::on_written(const Result<Written>& outcome) {
  if (!outcome && (outcome.error().error_number != EPIPE || !ends_with_reader)) {
    return leave(
        fmt::format("the job's output: {}; the job goes on, and `ferry attach` takes it up",
                    outcome.error().message));
  }
  if (!outcome) on_closed_pipe();
  const Written written = outcome.value_or(Written{1});
  bytes_done = written.bytes_of_next;
  if (written.texts > 0) full_disk.note_progress();
  written.is_disk_full ? on_full_disk(written.texts) : note_written(written.texts);
}

void Console::State::on_closed_pipe() {
  if (has_dropped_too_much()) return;
  ++dropped_writes;
  if (has_dropped_too_much()) {
    membership.apply([](tree::Member& member, Instant now) {
      member.order_stop(job_exit_for_closed_pipe(), now);
    });
  } else if (dropped_writes == 1) {
    say("the job's output has no reader, and is dropped");
  }
}

bool Console::State::has_dropped_too_much() const {
  return spec.rules.dropped_writes_max && dropped_writes > *spec.rules.dropped_writes_max;
}

// The printer gives out nothing until note_written(), so no other write comes between.
void Console::State::on_full_disk(std::size_t texts_written) {
  if (!on_end) return;
  const auto& ending = membership->facts().ending;
  if (ending && ending->job_exit.exit_status == 128 + SIGTERM) full_disk.hurry();
  switch (full_disk.note_refusal(membership->timing().timeout)) {
    case FullDisk::Remedy::retry:
      return wait_for_room.after(timeouts::output_tick,
                                 [this, texts_written] { note_written(texts_written); });
    case FullDisk::Remedy::leave:
      return leave("the disk of the job's output is still full; `ferry attach` takes the job up");
    case FullDisk::Remedy::drop:
      bytes_done = 0;
      return note_written(texts_written + 1);
  }
}

void Console::State::note_written(std::size_t texts) {
  for (auto& receipt : printer.written(Clock::now(), texts)) acknowledge(std::move(receipt));
  print();
}

// What the member knows of the ranks may be from before, until a brief timeout has passed.
void Console::State::await_ranks_after_suspension() {
  after_suspension.after(membership->timing().brief_timeout, [this] {
    if (membership->sees_every_rank()) was_suspended = false;
  });
}

// After a cut, this launcher may hear of that stop long after it has begun.
void Console::State::undo_predecessors_stop() {
  const tree::Facts& facts = membership->facts();
  if (facts.ending || facts.signals.stopped_by().value_or(incarnation) >= incarnation) return;
  membership.apply([](tree::Member& member, Instant now) { member.signal(SIGCONT, now); });
}

void Console::State::conclude() {
  tree::Ending ending = *membership->facts().ending;
  // The ranks may all have succeeded before the pipe was closed.
  if (has_dropped_too_much() && ending.job_exit.exit_status == 0)
    ending.job_exit = job_exit_for_closed_pipe();
  if (full_disk.has_dropped() && ending.job_exit.exit_status == 0) {
    ending.job_exit = {protocol::exit_stopped_by_ferry,
                       "the ranks have succeeded, but a full disk has cost some of their output"};
  }
  if (was_suspended && !membership->parent() &&
      ending.job_exit.exit_status == protocol::exit_stopped_by_ferry) {
    ending.job_exit.reason.insert(
        0,
        "the job may have ended while this launcher was suspended, and then `ferry stop` or `ferry "
        "attach` has had its status; or else ");
  }
  if (may_have_missed_stop()) {
    // Nodes that have had the order have ended, and their files must go home.
    ending.binding &= membership->has_root_had_stop();
    ending.job_exit.reason =
        "the job has not confirmed the order to stop, so it may go on until this host reaches it; "
        "`ferry stop` ends it from any other";
    if (on_end) agent::hand_stop_over({spec.name, mesh.credentials(), spec.nodes}, incarnation);
  }
  if (on_end && ending.binding && membership->facts().launched && !ending.missing_output.empty())
    say("the last output of {} may be missing", ending.missing_output);
  const DetachOutcome detach_outcome =
      ending.binding ? DetachOutcome::job_over : DetachOutcome::lost_touch;
  if (const auto done = std::exchange(on_end, {})) done(ending.job_exit, detach_outcome);
}

// Nothing cuts a launcher off from stand-in nodes.
bool Console::State::may_have_missed_stop() const {
  return membership->may_have_missed_stop() && spec.agents.launcher != protocol::Launcher::stand_in;
}

void Console::State::leave(const std::string& reason) {
  const JobExit job_exit{protocol::exit_stopped_by_ferry, reason};
  if (const auto done = std::exchange(on_end, {})) done(job_exit, DetachOutcome::job_goes_on);
}

Console::Console(net::Loop& loop, net::Mesh& mesh, const protocol::JobSpec& spec,
                 Incarnation predecessor, OnEnd on_end)
    : state_(std::make_unique<State>(loop, mesh, spec, predecessor, std::move(on_end))) {}

Console::~Console() = default;

void Console::declare_rest_of_input() {
  state_->feed.declare_rest();
}

void Console::let_job_outlast_reader() {
  state_->ends_with_reader = false;
}

void Console::signal(int number) {
  if (number == SIGINT || number == SIGTERM) state_->full_disk.hurry();
  if (number == SIGSTOP) state_->was_suspended = true;
  if (number == SIGCONT) state_->await_ranks_after_suspension();
  state_->membership.apply([&](tree::Member& member, Instant now) { member.signal(number, now); });
}

bool Console::owes_signals() const {
  return !state_->membership->facts().ending && state_->membership->owes_signals();
}

bool Console::may_have_missed_stop() const {
  return state_->may_have_missed_stop();
}

void Console::stop_job(JobExit job_exit) {
  state_->full_disk.hurry();
  state_->membership.apply(
      [&](tree::Member& member, Instant now) { member.order_stop(job_exit, now); });
}

void Console::on_event(std::function<void(const protocol::history::Event&)> handle) {
  state_->on_event = std::move(handle);
}

const protocol::JobSpec& Console::spec() const {
  return state_->spec;
}

void Console::on_new_machine(net::Task handle) {
  state_->on_new_machine = std::move(handle);
}

void Console::keep_waiting(bool waits) {
  state_->membership.apply([=](tree::Member& member, Instant) { member.keep_waiting(waits); });
}

bool Console::is_attached() const {
  return state_->membership->parent().has_value();
}

bool Console::sees_every_rank() const {
  return state_->membership->sees_every_rank();
}

bool Console::knows_the_end() const {
  const auto& ending = state_->membership->facts().ending;
  return ending && (ending->is_final || ending->missing_output.empty());
}

std::vector<NodeId> Console::nodes_with_news_of_files() const {
  std::vector<NodeId> nodes;
  for (const auto& [agent, row] : state_->membership->table().rows()) {
    const bool is_listed = !nodes.empty() && nodes.back() == agent.node;
    if (row.record.report.has_news_of_files && !is_listed) nodes.push_back(agent.node);
  }
  return nodes;
}

std::string Console::hidden_files_of(NodeId node) const {
  std::string files;
  for (const auto& [agent, row] : state_->membership->table().rows()) {
    if (agent.node == node && files.empty()) files = row.record.report.disk_copy.hidden_files;
  }
  return files;
}

std::set<std::string> Console::nodes_in_second_allocations() const {
  std::set<std::string> names;
  for (const auto& [agent, row] : state_->membership->table().rows()) {
    const std::uint32_t allocation = row.record.report.allocation;
    if (allocation != 0 && std::to_string(allocation) != spec().agents.allocation)
      names.insert(spec().nodes.at(agent.node).name);
  }
  return names;
}

std::vector<protocol::home::StoreEntry> Console::reported_stores() const {
  std::vector<protocol::home::StoreEntry> entries;
  for (const auto& [agent, row] : state_->membership->table().rows())
    std::ranges::copy(row.record.report.store_entries, std::back_inserter(entries));
  return entries;
}

void Console::agent_died(NodeId node) {
  state_->membership.apply(
      [&](tree::Member& member, Instant now) { member.agent_died(node, now); });
}

}  // namespace ferry::cli
