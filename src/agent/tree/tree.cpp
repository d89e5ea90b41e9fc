#include "agent/tree/tree.h"

#include "base/log.h"
#include "base/overloaded.h"

namespace ferry::agent {

namespace tree = protocol::tree;

namespace {

constexpr Duration stocktaking_patience = 500ms;

}  // namespace

Tree::Tree(Context& context, Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      report_(context.loop),
      membership_(
          context.loop, context.mesh, context.spec, {context.self, context.incarnation},
          [this] { return sample(); }, [this](const tree::Action& action) { handle(action); }) {}

// From the loop, so that the caller may be halfway through its change.
void Tree::report_now() {
  report_.after(0s, [this] { membership_.apply(std::mem_fn(&Member::report_now)); });
}

void Tree::handed_over(Rank rank, Location to) {
  membership_.apply([&](Member& member, Instant now) { member.handed_over(rank, to, now); });
}

void Tree::note_waiting(double share) {
  membership_.apply([=](Member& member, Instant) { member.note_waiting(share); });
}

void Tree::stop_job(protocol::Verdict verdict) {
  membership_.apply([&](Member& member, Instant now) { member.stop_job(verdict, now); });
}

void Tree::leave(net::Task done) {
  on_left_ = std::move(done);
  membership_.apply(std::mem_fn(&Member::finish));
}

void Tree::survey(std::function<void(std::vector<protocol::NodeView>)> done) {
  ask(tree::Survey{}, [done](const tree::Answer::Content& content) {
    if (const auto* overview = std::get_if<tree::Overview>(&content)) done(overview->nodes);
  });
}

void Tree::locate(Rank rank, std::function<void(Whereabouts)> done) {
  ask(tree::Locate{rank}, [done](const tree::Answer::Content& content) {
    if (const auto* view = std::get_if<tree::RankView>(&content)) done(*view);
  });
}

void Tree::take_stock(std::function<void(const protocol::StatusReply&)> done) {
  const auto deadline = std::make_shared<net::Timer>(context_.loop);
  const auto id = ask(tree::Survey{true}, [done, deadline](const tree::Answer::Content& content) {
    if (const auto* overview = std::get_if<tree::Overview>(&content)) done({*overview, true});
  });
  deadline->after(stocktaking_patience, [this, id, done] {
    membership_.apply([id](Member& member, Instant) { member.withdraw(id); });
    done({membership_->guess_overview(), false});
    questions_.erase(id);
  });
}

void Tree::record(protocol::history::Event::Content content) {
  membership_.apply(
      [&](Member& member, Instant) { member.record(unix_time(), std::move(content)); });
}

protocol::HistoryReply Tree::history() const {
  const protocol::history::Annals& annals = membership_->annals();
  return {
      {annals.events().begin(), annals.events().end()}, annals.count_forgotten(), annals.totals()};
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
  return signals().since(seen.count);
}

tree::Record Tree::sample() const {
  tree::Record record{.report = handlers_.own_report()};
  record.owes_output = std::ranges::any_of(record.report.ranks, [this](const auto& rank) {
    return rank.exited && output_.owes && output_.owes(rank.rank);
  });
  return record;
}

void Tree::handle(const tree::Action& action) {
  const auto call = [](net::Task task) {
    if (task) task();
  };
  std::visit(Overloaded{
                 [&](const tree::Signalled& signal) { handlers_.on_signal(signal.number); },
                 [&](const tree::Ended& ended) { handlers_.on_verdict(ended.verdict); },
                 [&](const tree::Absent& absent) { handlers_.on_absent(absent.node); },
                 [&](const tree::Dismissed&) { call(output_.on_dismissal); },
                 [&](const tree::Released&) { call(std::exchange(on_left_, {})); },
                 [&](const tree::Retired&) {
                   std::ranges::for_each(std::exchange(on_retired_, {}), call);
                 },
                 [&](const tree::Rerouted&) {
                   debug("tree: node {} hangs from {}, {} a launcher", context_.self,
                         membership_->parent().value_or(context_.self),
                         toward_launcher() ? "with" : "without");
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
