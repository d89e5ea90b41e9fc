#include "agent/moves/fences.h"

#include "agent/unless_blocked.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "image/files/nameless_sharing.h"

namespace ferry::agent {

namespace {

struct ScannedRank {
  Rank rank = 0;
  int keeper_pid = 0;
  std::function<std::set<std::string>()> find_written_paths;
};

std::vector<fence::Write> find_writes(const std::vector<ScannedRank>& ranks,
                                      const std::vector<std::string>& asked) {
  constexpr int writers_of_a_path_max = 2;
  std::map<std::string, int> writers;
  for (const std::string& path : asked) writers[path] = 0;
  const bool asks_for_inodes =
      std::ranges::any_of(asked, [](const std::string& path) { return !path.starts_with('/'); });
  std::vector<fence::Write> writes;
  for (const ScannedRank& each : ranks) {
    std::set<std::string> paths = each.find_written_paths();
    if (asks_for_inodes) paths.merge(image::network_inodes_in_use(each.keeper_pid));
    for (const std::string& path : paths) {
      const auto found = writers.find(path);
      if (found != writers.end() && found->second++ < writers_of_a_path_max)
        writes.push_back({path, each.rank});
    }
  }
  return writes;
}

}  // namespace

Fences::Fences(Context& context, Ranks& ranks, Tree& tree)
    : context_(context),
      ranks_(ranks),
      tree_(tree),
      polls_(context.incarnation, context.spec.node_count(), context.spec.rank_count()),
      timer_(context.loop) {
  context.mesh.subscribe<fence::Message>(
      net::Topic::fence, [this](NodeId from, const auto& message) { receive(from, message); });
}

void Fences::start_poll(fence::Question question, const fence::NodeList& node_list, OnEnd on_end) {
  on_end_[question.fence.id] = std::move(on_end);
  polls_.start(std::move(question), node_list, Clock::now());
  act_soon();
}

std::uint32_t Fences::end_poll(fence::PollId id) {
  abandon_poll(id);
  act_soon();
  return polls_.end(id);
}

void Fences::adopt(Rank rank, std::span<const fence::Fence> fences) {
  fenced_.adopt(rank, fences, Clock::now());
  act_soon();
}

Fences::Blocking Fences::block_lock_calls(Rank rank, const std::set<std::uint64_t>& inodes) {
  const auto process = ranks_.process(rank);
  if (!process) return Blocking::impossible;  // the rank has not started yet
  const Result<> blocked = process->block_lock_calls(inodes);
  if (blocked) return Blocking::done;
  if (blocked.error().error_number == EAGAIN) return Blocking::in_lock_call;
  log_warning("rank {}: cannot be put behind a lock fence: {}", rank, blocked.error().message);
  return Blocking::impossible;
}

void Fences::receive(NodeId from, const fence::Message& message) {
  std::visit(Overloaded{
                 [&](const fence::Question& question) { answer(from, question); },
                 [&](const fence::Lift& lift) { fenced_.lift(lift.id); },
                 [&](const fence::Unlocked& unlocked) { on_unlocked(unlocked); },
                 [&](const fence::Shared& shared) { on_shared(shared); },
                 [&](const auto& for_source) { polls_.receive(from, for_source); },
             },
             message);
  act_soon();
}

void Fences::answer(NodeId from, const fence::Question& question) {
  if (!scanning_.insert(question.fence.id).second) return;
  const std::vector<protocol::RankReport> hosted = ranks_.reports();
  const std::vector<fence::Holder>& holders = question.fence.holders;
  std::vector<ScannedRank> ranks;
  for (const protocol::RankReport& report : hosted) {
    const auto process = ranks_.process(report.rank);
    if (process && (holders.size() != 1 || holders.front().rank != report.rank))
      ranks.push_back({report.rank, process->keeper_pid(), process->finder_of_written_paths()});
  }
  if (!scanner_) scanner_.emplace(context_.loop);
  scanner_->run(
      [ranks, paths = question.paths]() -> Result<std::vector<fence::Write>> {
        auto writes = unless_blocked([=] { return find_writes(ranks, paths); });
        if (!writes) return fail("a rank waits for a file system");
        return std::move(*writes);
      },
      [this, from, hosted,
       raised = fenced_.raise(question.fence, hosted, Clock::now())](const auto& writes) {
        scanning_.erase(raised.id);
        if (!writes) return;  // the source asks again, and then gives its move up
        fence::Answer answer = raised;
        answer.written = *writes;
        forget_departed(answer, hosted);
        perform({from, std::move(answer)});
      });
}

// The scan may have missed what a rank writes that has left meanwhile. Its new node must answer.
void Fences::forget_departed(fence::Answer& answer,
                             std::span<const protocol::RankReport> before) const {
  for (const protocol::RankReport& earlier : before) {
    const auto report = ranks_.find(earlier.rank);
    if (!report || report->epoch != earlier.epoch) std::erase(answer.fenced, earlier.rank);
  }
}

// Acts from the loop, so that no caller is called back before it has returned.
void Fences::act_soon() {
  timer_.after(0s, [this] { act(); });
}

void Fences::act() {
  polls_.tick(Clock::now());
  fenced_.tick(Clock::now());
  const Instant deadline = std::min(polls_.deadline(), fenced_.deadline());
  if (deadline != never) timer_.at(deadline, [this] { act(); });
  for (const auto& action : fenced_.take_actions())
    std::visit([this](const auto& kind) { perform(kind); }, action);
  for (const auto& action : polls_.take_actions()) {
    std::visit(Overloaded{[this](const fence::Send& send) { perform(send); },
                          [this](const auto& ending) { report(ending.id, ending); }},
               action);
  }
}

void Fences::perform(const fence::Send& send) {
  if (send.to < context_.spec.node_count())
    context_.mesh.send(send.to, net::Topic::fence, send.message);
}

void Fences::perform(fence::FencedRanks::Locate locate) {
  tree_.locate(locate.rank, [this, locate](Tree::RankPosition found) {
    fenced_.on_located(locate.rank, found.location.epoch, found.exited);
  });
}

void Fences::report(fence::PollId id, const Ending& ending) {
  if (const auto waiting = on_end_.extract(id)) waiting.mapped()(ending);
}

}  // namespace ferry::agent
