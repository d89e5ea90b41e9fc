// Ranks move at random over a network that loses, repeats and delays messages. Each holds a lock on
// a file of its own, whose inode is its rank number.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/overloaded.h"
#include "base/timeouts/moves.h"
#include "protocol/fence/fenced_ranks.h"
#include "protocol/fence/polls.h"

namespace ferry::protocol::fence {
namespace {

using Blocking = FencedRanks::Blocking;

constexpr std::uint32_t node_count = 4;
constexpr std::uint32_t rank_count = 5;

// From `unlocked` on, the move has committed and the lock is free.
enum class Step : std::uint8_t { running, polling, fenced, packed, unlocked };

struct SimulatedRank {
  Location at;
  Step step = Step::running;
  PollId poll;
  bool in_lock_call = false;
  std::set<std::uint64_t> blocked;
  std::vector<Fence> agent_state;
};

struct Node {
  Node(NodeId id, FencedRanks::Host& host) : polls(id + 1, node_count, rank_count), fenced(host) {}
  Polls polls;
  FencedRanks fenced;
};

struct Packet {
  NodeId from = 0;
  Send send;
};

class Job final : FencedRanks::Host {
 public:
  explicit Job(unsigned seed) : random_(seed) {
    for (NodeId node = 0; node < node_count; ++node)
      nodes_.emplace_back(node, static_cast<Host&>(*this));
    for (SimulatedRank& rank : ranks_) rank.at.node = below(node_count);
  }

  // Once it is calm, no move begins.
  void step(bool calm) {
    now_ += below(20) * 1ms;
    if (const Rank rank = below(rank_count); !calm || ranks_[rank].step != Step::running)
      advance(rank);
    ranks_[below(rank_count)].in_lock_call = below(8) == 0;
    while (!packets_.empty() && below(6) != 0) deliver_one();
    for (NodeId node = 0; node < node_count; ++node) act(node);
  }

  bool free_locks_are_fenced() const {
    for (Rank holder = 0; holder < rank_count; ++holder) {
      for (Rank other = 0; other < rank_count; ++other) {
        const bool exposed = ranks_[holder].step == Step::unlocked && other != holder;
        if (exposed && !ranks_[other].blocked.contains(holder)) return false;
      }
    }
    return true;
  }

  bool blocks_nothing() const {
    return std::ranges::all_of(ranks_, [](const auto& rank) { return rank.blocked.empty(); });
  }

  int commits = 0;

 private:
  std::uint32_t below(std::size_t limit) { return random_() % limit; }

  Blocking block_lock_calls(Rank rank, const std::set<std::uint64_t>& inodes) override {
    SimulatedRank& state = ranks_[rank];
    if (state.in_lock_call && !std::ranges::includes(state.blocked, inodes))
      return Blocking::in_lock_call;
    if (state.step < Step::packed) state.blocked = inodes;  // else its new copy is what counts
    frozen_copies_[rank] = inodes;
    return Blocking::done;
  }

  void advance(Rank number) {
    SimulatedRank& rank = ranks_[number];
    Node& source = nodes_[rank.at.node];
    if (rank.step == Step::running) return start_move(number);
    if (rank.step == Step::unlocked) return below(4) == 0 ? arrive(number) : void();
    if (below(30) == 0) return abort(number);
    if (rank.step == Step::fenced) {
      rank.agent_state = source.fenced.pack(number);
      frozen_copies_[number] = rank.blocked;
      rank.blocked = inodes_of(rank.agent_state, number);
      rank.step = Step::packed;
    } else if (rank.step == Step::packed) {
      source.fenced.forget(number);
      rank.step = Step::unlocked;
    }
  }

  void start_move(Rank number) {
    SimulatedRank& rank = ranks_[number];
    if (below(10) != 0) return;
    rank.step = Step::polling;
    rank.poll = {rank.at.node + 1, ++serial_};
    const NodeList out_of_date{{below(node_count), below(node_count)}};
    nodes_[rank.at.node].polls.start(
        {{rank.poll, rank.at.node, {{number, rank.at.epoch, {number}}}}}, out_of_date, now_);
  }

  void abort(Rank number) {
    SimulatedRank& rank = ranks_[number];
    if (rank.step == Step::packed) rank.blocked = frozen_copies_[number];
    rank.step = Step::running;
    nodes_[rank.at.node].fenced.stay(number);
    nodes_[rank.at.node].polls.end(rank.poll);
  }

  // Half of the sources never learn of it, and only the root can lift their fences.
  void arrive(Rank number) {
    SimulatedRank& rank = ranks_[number];
    if (below(2) == 0) nodes_[rank.at.node].polls.end(rank.poll);
    rank.at = {(rank.at.node + 1 + below(node_count - 1)) % node_count, rank.at.epoch + 1};
    rank.step = Step::running;
    nodes_[rank.at.node].fenced.adopt(number, rank.agent_state, now_);
    ++commits;
  }

  std::vector<RankReport> hosted_by(NodeId node) const {
    std::vector<RankReport> reports;
    for (Rank rank = 0; rank < rank_count; ++rank) {
      if (ranks_[rank].at.node == node && ranks_[rank].step != Step::unlocked)
        reports.push_back({rank});
    }
    return reports;
  }

  void deliver_one() {
    const auto chosen = packets_.begin() + below(packets_.size());
    const Packet packet = *chosen;
    if (below(10) != 0) packets_.erase(chosen);
    if (below(10) == 0) return;
    const NodeId to = packet.send.to;
    Node& node = nodes_[to];
    std::visit(Overloaded{[&](const Question& question) {
                            const Answer answer =
                                node.fenced.raise(question.fence, hosted_by(to), now_);
                            packets_.push_back({to, {packet.from, answer}});
                          },
                          [&](const Lift& lift) { node.fenced.lift(lift.id); },
                          [](const Unlocked&) {}, [](const Shared&) {},
                          [&](const auto& message) { node.polls.receive(packet.from, message); }},
               packet.send.message);
  }

  void end_poll(PollId id, bool complete) {
    for (Rank rank = 0; rank < rank_count; ++rank) {
      if (ranks_[rank].poll != id || ranks_[rank].step != Step::polling) continue;
      complete ? void(ranks_[rank].step = Step::fenced) : abort(rank);
    }
  }

  void act(NodeId id) {
    Node& node = nodes_[id];
    node.polls.tick(now_);
    node.fenced.tick(now_);
    const Overloaded perform{[&](const Send& send) { packets_.push_back({id, send}); },
                             [&](const Polls::Complete& poll) { end_poll(poll.id, true); },
                             [&](const Polls::Failed& poll) { end_poll(poll.id, false); },
                             [&](FencedRanks::Locate asked) {
                               node.fenced.on_located(asked.rank, ranks_[asked.rank].at.epoch,
                                                      false);
                             }};
    for (const auto& action : node.polls.take_actions()) std::visit(perform, action);
    for (const auto& action : node.fenced.take_actions()) std::visit(perform, action);
  }

  std::mt19937 random_;
  Instant now_;
  std::uint64_t serial_ = 0;
  std::array<SimulatedRank, rank_count> ranks_;
  std::array<std::set<std::uint64_t>, rank_count> frozen_copies_;  // what is blocked at the source
  std::deque<Node> nodes_;
  std::vector<Packet> packets_;
};

TEST(Fence, NoRankCanReachAFreeLockAndEveryFenceIsLifted) {
  int commits = 0;
  for (unsigned seed = 0; seed < 300; ++seed) {
    Job job(seed);
    for (int step = 0; step < 4000; ++step) {
      job.step(step >= 2000);
      ASSERT_TRUE(job.free_locks_are_fenced()) << "seed " << seed << ", step " << step;
    }
    ASSERT_TRUE(job.blocks_nothing()) << "seed " << seed;
    commits += job.commits;
  }
  EXPECT_GT(commits, 3000);
}

// Ranks 0 and 1 leave together with locks on the files 10 and 11, and rank 2 stays.
class TwoHolders : public testing::Test, FencedRanks::Host {
 protected:
  using Inodes = std::set<std::uint64_t>;

  Blocking block_lock_calls(Rank rank, const Inodes& inodes) override {
    if (rank == 2 && inodes.contains(awaited_inode)) return Blocking::in_lock_call;
    blocked.at(rank) = inodes;
    return Blocking::done;
  }

  Answer raise() {
    const std::vector<RankReport> hosted{{0}, {1}, {2}};
    return fenced.raise({{9, 1}, 0, {{0, 4, {10}}, {1, 6, {11}}}}, hosted, Instant());
  }

  std::uint64_t awaited_inode = 0;
  std::array<Inodes, 3> blocked;
  FencedRanks fenced{*this};
};

TEST_F(TwoHolders, AreKeptFromEachOthersFilesButNotFromTheirOwn) {
  EXPECT_EQ(raise().fenced.size(), 3);
  EXPECT_EQ(blocked, (std::array{Inodes{11}, Inodes{10}, Inodes{10, 11}}));
}

TEST_F(TwoHolders, StayFencedUntilEachIsSeenToHaveArrived) {
  raise();
  fenced.on_located(0, 5, false);
  fenced.on_located(1, 6, false);
  EXPECT_EQ(blocked, (std::array{Inodes{11}, Inodes{}, Inodes{11}}));
  fenced.on_located(1, 7, false);
  EXPECT_EQ(blocked, (std::array<Inodes, 3>{}));
  EXPECT_EQ(fenced.deadline(), never);
}

TEST_F(TwoHolders, AWaiterNamesTheHolderOfItsFile) {
  for (const Rank holder : {0, 1}) {
    awaited_inode = 10 + holder;
    EXPECT_EQ(raise().in_lock_call.at(0).holder, holder);
    EXPECT_TRUE(blocked[2].empty());
  }
}

class OnePoll : public testing::Test {
 protected:
  OnePoll() { polls.start({{id, 0, {{0, 0, {77}}}}}, {.hosts = {0, 1}, .exited = {2}}, Instant()); }

  template <class Kind>
  std::vector<Kind> actions_after(Duration time) {
    polls.tick(Instant() + time);
    std::vector<Kind> found;
    for (const auto& action : polls.take_actions()) {
      if (const auto* kind = std::get_if<Kind>(&action)) found.push_back(*kind);
    }
    return found;
  }

  const PollId id{9, 1};
  Polls polls{9, 3, 3};
};

TEST_F(OnePoll, NeedsNoAnswerForARankThatHasExited) {
  polls.receive(1, Answer{id, {1}, {}, {{"log", 1}}});
  const auto complete = actions_after<Polls::Complete>(0s);
  ASSERT_EQ(complete.size(), 1);
  EXPECT_EQ(complete[0].writers, (Writers{{"log", {{1, 1}}}}));
}

TEST_F(OnePoll, GivesUpSoonerOnAWaiterThanOnSilence) {
  EXPECT_TRUE(actions_after<Polls::Failed>(2s).empty());
  polls.receive(1, Answer{id, {}, {{1, 0}}});
  const auto failed = actions_after<Polls::Failed>(3s);
  ASSERT_EQ(failed.size(), 1);
  EXPECT_TRUE(failed[0].rank == 1 && failed[0].waits_for == 0);
}

TEST_F(OnePoll, GivesUpOnASilentRank) {
  const auto failed = actions_after<Polls::Failed>(timeouts::fence_silence);
  ASSERT_EQ(failed.size(), 1);
  EXPECT_TRUE(failed[0].rank == 1 && !failed[0].waits_for);
}

TEST_F(OnePoll, RestartedSourceLiftsNoFenceOfItsEarlierLife) {
  polls.take_actions();
  polls.receive(1, IsLifted{{8, 1}});
  EXPECT_TRUE(actions_after<Send>(0s).empty());
}

}  // namespace
}  // namespace ferry::protocol::fence
