#include "agent/tree/tree.h"

#include "agent/tree/wait_notice.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "base/timeouts/commands.h"

namespace ferry::agent {

namespace tree = protocol::tree;
using protocol::history::Note;

namespace {

std::string describe_parent(const protocol::JobSpec& spec, std::optional<NodeId> parent) {
  if (!parent) return "nobody";
  return *parent < spec.node_count() ? spec.nodes[*parent].name : "the launcher";
}

void log_note(const Note& note) {
  using enum Note::Kind;
  constexpr std::array routine = {draining, drained, reopened, cleared, mended, rejoined};
  const std::string line =
      fmt::format("event {}{}{}", name_of(note.kind), note.text.empty() ? "" : ": ", note.text);
  std::ranges::count(routine, note.kind) > 0 ? log_info("{}", line) : log_warning("{}", line);
}

void log_end(const protocol::JobExit& job_exit, bool has_given_up) {
  if (has_given_up)
    return log_warning("job: this node has lost touch with it, and leaves; to this node, {}",
                       job_exit.reason);
  if (job_exit.exit_status == 0) return log_info("job: ends with status 0");
  log_error("job: ends with status {}: {}", job_exit.exit_status, job_exit.reason);
}

// Whether a source has handed a rank over to a node in touch whose last report does not list it.
bool lacks_an_arrival(const tree::Overview& overview) {
  for (Rank rank = 0; rank < overview.ranks.size(); ++rank) {
    const tree::RankView& view = overview.ranks[rank];
    if (view.exited || view.location.epoch == 0 || view.location.node >= overview.nodes.size())
      continue;
    const auto& [report, in_touch] = overview.nodes[view.location.node];
    const auto is_it = [&](const protocol::RankReport& listed) {
      return listed.rank == rank && listed.epoch == view.location.epoch;
    };
    if (in_touch && std::ranges::none_of(report.ranks, is_it)) return true;
  }
  return false;
}

}  // namespace

Tree::Tree(Context& context, bool is_of_launch, std::vector<Incarnation> predecessors,
           const std::vector<tree::Identity>& replaced, Handlers handlers)
    : context_(context),
      is_of_launch_(is_of_launch),
      predecessors_(std::move(predecessors)),
      handlers_(std::move(handlers)),
      report_(context.loop),
      membership_(
          context.loop, context.mesh, context.spec, {context.self, context.incarnation},
          [this] { return sample(); }, [this](const tree::Action& action) { handle(action); }) {
  membership_.note_replaced(replaced);
}

void Tree::adopt(tree::Identity caller, std::shared_ptr<net::Connection> connection) {
  if (!membership_->is_replaced(caller))
    return context_.mesh.adopt(caller.node, std::move(connection), caller.incarnation);
  refused_ = std::move(connection);
  refused_->start([](net::Topic, ByteView) {}, [](const Error&) {});
  refused_->send(net::Topic::tree, tree::Message(tree::Replaced{caller.incarnation}));
}

// Reports from the loop, so the caller may be in the middle of a change.
void Tree::report_now() {
  report_.after(0s, [this] { membership_.apply(std::mem_fn(&Member::report_now)); });
}

void Tree::send_waiting_report() {
  membership_.apply(std::mem_fn(&Member::send_waiting_report));
}

void Tree::when_root_knows(net::Task done) {
  if (ending()) return done();
  const auto wait = root_waits_.emplace(root_waits_.end(), context_.loop, std::move(done));
  wait->limit.after(timeouts::report_at_root, [=, this] { end_wait(wait); });
  wait->next.after(0s, [=, this] { ask_for_confirmation(wait); });
}

// A node that has just lost its parent, or is back in service, is the root of a tree of its own.
// The rest of the job knows nothing of its report until the trees have merged.
void Tree::ask_for_confirmation(RootWaits::iterator wait) {
  membership_.apply(
      [&](Member& member, Instant now) { wait->question = member.report_and_confirm(now); });
  questions_[*wait->question] = [=, this](const tree::Answer::Content&) {
    if (!is_root() || !has_new_root() || sees_every_rank()) return end_wait(wait);
    wait->next.after(timing().hurry, [=, this] { ask_for_confirmation(wait); });
  };
}

void Tree::end_wait(RootWaits::iterator wait) {
  if (wait->question && questions_.erase(*wait->question) > 0)
    membership_.apply([&](Member& member, Instant) { member.withdraw(*wait->question); });
  const net::Task done = std::move(wait->done);
  root_waits_.erase(wait);
  done();
}

// Whether other nodes may still be on their way to this node's root.
bool Tree::has_new_root() const {
  return Clock::now() < root_changed_at_ + timing().silence + 2 * timing().heartbeat;
}

void Tree::handed_over(const tree::Handover& handover) {
  membership_.apply([&](Member& member, Instant now) { member.handed_over(handover, now); });
}

void Tree::note_extremes(const protocol::health::JobExtremes& own) {
  membership_.apply([=](Member& member, Instant) { member.note_extremes(own); });
}

void Tree::order_stop(const protocol::JobExit& job_exit) {
  membership_.apply([&](Member& member, Instant now) { member.order_stop(job_exit, now); });
}

void Tree::stop_job(protocol::JobExit job_exit) {
  membership_.apply([&](Member& member, Instant now) { member.stop_job(job_exit, now); });
}

void Tree::set_node_timeout(const tree::NodeTimeout& node_timeout) {
  membership_.apply(
      [&](Member& member, Instant now) { member.set_node_timeout(node_timeout, now); });
}

void Tree::write(const protocol::ledger::Entry& entry) {
  membership_.apply([&](Member& member, Instant now) { member.write(entry, now); });
}

std::optional<std::string> Tree::replace(const protocol::ledger::Replacement& replacement) {
  std::optional<std::string> objection;
  membership_.apply(
      [&](Member& member, Instant now) { objection = member.replace(replacement, now); });
  return objection;
}

void Tree::note_down(NodeId node) {
  membership_.apply(
      [=](Member& member, Instant now) { member.hear_of(node, tree::Finding::down, {}, now); });
}

void Tree::leave(net::Task done) {
  on_left_ = std::move(done);
  membership_.apply(std::mem_fn(&Member::finish));
}

void Tree::request_cluster_view(std::function<void(std::vector<protocol::NodeView>)> done) {
  ask(tree::ClusterViewQuery{}, [done](const tree::Answer::Content& content) {
    if (const auto* nodes = std::get_if<std::vector<protocol::NodeView>>(&content)) done(*nodes);
  });
}

void Tree::ask_for_stall(std::uint32_t stall, std::function<void(protocol::StallReadiness)> done) {
  ask(tree::StallQuery{context_.self, stall}, [done](const tree::Answer::Content& content) {
    if (const auto* readiness = std::get_if<protocol::StallReadiness>(&content)) done(*readiness);
  });
}

void Tree::request_placement(const protocol::placement::Request& request,
                             std::function<void(const protocol::placement::Placement&)> done) {
  ask(request, [done](const tree::Answer::Content& content) {
    if (const auto* answer = std::get_if<protocol::placement::Placement>(&content)) done(*answer);
  });
}

void Tree::locate(Rank rank, std::function<void(RankPosition)> done) {
  ask(tree::Locate{rank}, [done](const tree::Answer::Content& content) {
    if (const auto* view = std::get_if<tree::RankView>(&content)) done(*view);
  });
}

void Tree::collect_status(protocol::StatusRequest request,
                          std::function<void(const protocol::StatusReply&)> done) {
  collect_status(request, std::move(done), Clock::now() + timeouts::status_in_doubt);
}

void Tree::collect_status(protocol::StatusRequest request,
                          std::function<void(const protocol::StatusReply&)> done, Instant limit) {
  const auto timer = std::make_shared<net::Timer>(context_.loop);
  const auto must_wait = [this, limit](const protocol::StatusReply& reply) {
    return may_be_mistaken(reply) && Clock::now() < limit;
  };
  const auto hear = [=, this, timer = timer](const tree::Answer::Content& content) {
    const auto* overview = std::get_if<tree::Overview>(&content);
    if (overview == nullptr) return;
    const protocol::StatusReply reply{*overview, true};
    must_wait(reply) ? collect_status(request, done, limit) : done(reply);
  };
  const auto id = ask(request, hear);
  timer->every(timeouts::status_from_root, [=, this] {
    const protocol::StatusReply guess{membership_->guess_overview(), false};
    if (must_wait(guess)) return;
    membership_.apply([id](Member& member, Instant) { member.withdraw(id); });
    done(guess);
    questions_.erase(id);
  });
}

// Most nodes have no copy of the root's table, and a copy lacks what the last commands have done. A
// new root has yet to hear from the others.
bool Tree::may_be_mistaken(const protocol::StatusReply& reply) const {
  const tree::Overview& overview = reply.overview;
  if (overview.facts.ending) return false;
  if (!reply.from_root) return true;
  if (!overview.facts.launched) return false;
  if (!overview.all_have_answered && lacks_an_arrival(overview)) return true;
  return has_new_root() && !std::ranges::all_of(overview.ranks, &tree::RankView::accounted);
}

void Tree::record(protocol::history::Event::Content content) {
  if (const auto* note = std::get_if<Note>(&content)) log_note(*note);
  membership_.apply(
      [&](Member& member, Instant) { member.record(unix_time(), std::move(content)); });
}

protocol::HistoryReply Tree::history() const {
  const protocol::history::EventHistory& event_history = membership_->event_history();
  return {{event_history.events().begin(), event_history.events().end()},
          event_history.count_forgotten(),
          event_history.totals()};
}

std::uint64_t Tree::ask(const tree::Question::Subject& subject, OnAnswer on_answer) {
  std::uint64_t id = 0;
  membership_.apply([&](Member& member, Instant now) { id = member.ask(subject, now); });
  questions_[id] = std::move(on_answer);
  return id;
}

void Tree::retire(net::Task done) {
  on_retired_.push_back(std::move(done));
  membership_.apply(std::mem_fn(&Member::retire));
}

void Tree::rejoin() {
  on_retired_.clear();
  membership_.apply(std::mem_fn(&Member::rejoin));
}

std::vector<int> Tree::catch_up(const SignalLog& seen) {
  membership_.apply([&](Member& member, Instant now) { member.learn_signals(seen, now); });
  return signals().since(seen);
}

// All agents count in one series, so those that send at the same moment send only one signal.
void Tree::signal_job(int number) {
  constexpr Incarnation of_all_agents = 1;
  SignalLog log = signals();
  log.append(of_all_agents, number);
  membership_.apply([&](Member& member, Instant now) { member.learn_signals(log, now); });
  report_now();
}

tree::Record Tree::sample() const {
  tree::Record record{.report = handlers_.own_report(),
                      .predecessors = predecessors_,
                      .is_of_launch = is_of_launch_,
                      .step_signals = handlers_.own_step_signals()};
  record.owes_output = std::ranges::any_of(record.report.ranks, [this](const auto& rank) {
    return (rank.exited || has_ended_) && output_.owes && output_.owes(rank.rank);
  });
  return record;
}

void Tree::handle(const tree::Action& action) {
  const auto call = [](net::Task task) {
    if (task) task();
  };
  std::visit(
      Overloaded{
          [&](const tree::Signalled& signal) {
            log_info("job: signal {} goes to the ranks", signal.number);
            handlers_.on_signal(signal.number);
          },
          [&](const tree::StepSignalled& news) { handlers_.on_step_signals(news.log); },
          [&](const tree::Ended& ended) {
            has_ended_ = true;
            log_end(ended.job_exit, has_given_up());
            while (!root_waits_.empty()) end_wait(root_waits_.begin());
            handlers_.on_job_exit(ended.job_exit);
          },
          [&](const tree::Absent& absent) { handlers_.on_absent(absent); },
          [&](const tree::Disconnect& old) {
            context_.mesh.disconnect(old.agent.node, old.agent.incarnation);
          },
          [&](const tree::MachineReplaced& news) { handlers_.on_new_machine(news.replacement); },
          [&](const tree::HoldNews& news) { handlers_.on_hold_news(news.entry); },
          [&](const tree::Superseded&) {
            log_warning("job: another agent has replaced this one, which leaves the job");
            handlers_.on_replaced();
          },
          [&](const tree::Retimed& retimed) {
            log_info("job: the node timeout is now {:g} s", to_seconds(retimed.node_timeout));
            handlers_.on_node_timeout(retimed.node_timeout);
          },
          [&](const tree::Waiting& waiting) {
            log_warning("job: {}", describe(waiting, context_.spec, membership_.machine()));
          },
          [&](const tree::WaitOver& over) { log_info("job: {}", describe(over)); },
          [&](const tree::Dismissed&) { call(output_.on_dismissal); },
          [&](const tree::Released&) { call(std::exchange(on_left_, {})); },
          [&](const tree::Retired&) {
            std::ranges::for_each(std::exchange(on_retired_, {}), call);
          },
          [&](const tree::Rerouted&) {
            log_info("tree: the parent is {}, {} a way to a launcher",
                     describe_parent(context_.spec, membership_->parent()),
                     toward_launcher() ? "with" : "without");
            if (std::exchange(root_, membership_->root()) != membership_->root())
              root_changed_at_ = Clock::now();
            call(output_.on_reroute);
          },
          [&](const tree::Answered& answered) {
            const auto question = questions_.extract(answered.id);
            if (question && answered.content) question.mapped()(*answered.content);
          },
          [](const auto&) {},
      },
      action);
}

}  // namespace ferry::agent
