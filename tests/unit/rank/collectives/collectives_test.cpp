// Random calls on random rosters. The ranks take turns at random, and leave their boards at any
// point.
#include "rank/collectives/collectives.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <deque>
#include <list>
#include <random>

#include "rank/collectives/plan.h"

namespace ferry::rank::collectives {
namespace {

using Kind = Call::Kind;
using Reals = std::vector<double>;

// It reads a sender's buffer as late as it may: when the receiver asks for its completions.
class FakeCarrier final : public Carrier {
 public:
  FakeCarrier(std::deque<FakeCarrier>& all, Rank rank) : all_(all), rank_(rank) {}

  void send(const Label& label, ByteView message, void* context) override {
    all_[label.peer].unmatched_.push_back({{rank_, label.tag, label.data}, message, context});
  }
  void receive(const Pattern& pattern, MutableByteView buffer, void* context) override {
    receives_.push_back({.context = context,
                         .kind = Completion::Kind::received,
                         .label = {pattern.source},
                         .buffer = buffer});
  }
  std::optional<ProbeResult> peek(const Pattern& pattern) override {
    const auto message = first_from(pattern.source);
    if (message == unmatched_.end()) return std::nullopt;
    return ProbeResult{message->label, message->bytes.size()};
  }
  std::size_t take_completions(std::span<Completion> completions) override {
    receives_.remove_if([this](const Completion& receive) { return try_match(receive); });
    if (completions_.empty()) return 0;
    completions.front() = completions_.front();
    completions_.pop_front();
    return 1;
  }
  bool is_idle() const { return unmatched_.empty() && receives_.empty() && completions_.empty(); }

 private:
  struct Message {
    Label label;
    ByteView bytes;
    void* context;
  };

  std::list<Message>::iterator first_from(Rank sender) {
    return std::ranges::find(unmatched_, sender,
                             [](const Message& each) { return each.label.peer; });
  }

  bool try_match(Completion receive) {
    const auto message = first_from(receive.label.peer);
    if (message == unmatched_.end()) return false;
    copy_bytes(piece_of(message->bytes, 0, receive.buffer.size()), receive.buffer.data());
    receive.label = message->label;
    receive.message_bytes = message->bytes.size();
    completions_.push_back(receive);
    all_[message->label.peer].completions_.push_back({message->context});
    unmatched_.erase(message);
    return true;
  }

  std::deque<FakeCarrier>& all_;
  const Rank rank_;
  std::list<Message> unmatched_;
  std::list<Completion> receives_;
  std::deque<Completion> completions_;
};

struct OwnCall {
  Call call;
  Reals in;
  Reals out;
  Reals expected;
  std::optional<Plan> plan;
};

double sum_by(const Tree& tree, auto value_of) {
  Reals stack;
  for (const int entry : tree) {
    if (entry == combine_two) {
      stack.end()[-2] += stack.back();
      stack.pop_back();
    } else {
      stack.push_back(value_of(entry));
    }
  }
  return stack.back();
}

// The order of recursive doubling: the first ranks pair up, until a power of two is left.
Tree doubling_tree(int ranks) {
  const unsigned terms = std::bit_floor(static_cast<unsigned>(ranks));
  Tree tree;
  int rank = 0;
  for (unsigned term = 1; term <= terms; ++term) {
    tree.push_back(rank++);
    if (term <= ranks - terms) tree.insert(tree.end(), {rank++, combine_two});
    tree.insert(tree.end(), std::countr_zero(term), combine_two);
  }
  return tree;
}

const Arithmetic& real_sum() {
  return *find_arithmetic(window::Operation::sum, {window::Element::Kind::real, sizeof(double)});
}

class RandomJob {
 public:
  // With `uneven`, senders give less than their receivers have room for.
  enum class Lengths : bool { equal, uneven };

  // With `many`, most nodes have consecutive ranks, and the calls are short sums.
  enum class Nodes : bool { few, many };

  explicit RandomJob(unsigned seed, Lengths lengths = Lengths::equal, Nodes nodes = Nodes::few)
      : lengths_(lengths),
        has_many_nodes_(nodes == Nodes::many),
        random_(seed),
        size_(has_many_nodes_ ? 20 + below(130) : 2 + below(12)),
        calls_(size_) {
    std::vector<Fd> boards(has_many_nodes_ ? size_ / (1 + below(6)) : 1 + below(size_ / 2 + 1));
    for (Fd& board : boards) {
      board = Fd(memfd_create("board", MFD_CLOEXEC));
      EXPECT_EQ(ftruncate(board.get(),
                          static_cast<off_t>(Board::common_bytes + size_ * Board::seat_bytes)),
                0);
    }
    std::vector<Seat> seats;
    for (int rank = 0; rank < size_; ++rank) {
      const std::size_t node =
          has_many_nodes_ && below(30) > 0 ? rank * boards.size() / size_ : below(boards.size());
      const int seat = size_ - 1 - rank;
      seats.push_back({node + 1, static_cast<std::uint32_t>(seat), static_cast<Rank>(rank)});
      ranks_.emplace_back(carriers_.emplace_back(carriers_, rank),
                          *std::pmr::new_delete_resource());
      EXPECT_TRUE(ranks_.back().try_join(1, boards[node].get(), size_, seat));
    }
    for (int rank = 0; rank < size_; ++rank) rosters_.emplace_back(1, seats, rank);
    add_call(Kind::barrier);
    for (int call = 0; call < 6; ++call) add_call(has_many_nodes_ ? Kind::reduce : random_kind());
  }

  void run() {
    const int leaving_turn = below(1 << below(has_many_nodes_ ? 15 : 10));
    for (int turn = 0; !std::ranges::all_of(calls_, &std::deque<OwnCall>::empty); ++turn) {
      ASSERT_LT(turn, 1'000'000);
      if (turn >= leaving_turn && below(8) == 0) ranks_[below(size_)].leave_boards();
      const int rank = below(size_);
      if (calls_[rank].empty()) continue;
      const OwnCall& own = calls_[rank].front();
      const std::optional<Outcome> outcome = ranks_[rank].advance(own.call, 0).outcome;
      if (!outcome) continue;
      ASSERT_TRUE(own.out == own.expected && !outcome->is_truncated)
          << "kind " << static_cast<int>(own.call.kind);
      calls_[rank].pop_front();
    }
    ASSERT_TRUE(std::ranges::all_of(carriers_, &FakeCarrier::is_idle));
  }

 private:
  int below(std::size_t bound) { return static_cast<int>(random_() % bound); }
  const Reals& input_of(std::size_t rank) const { return calls_[rank].back().in; }

  Kind random_kind() {
    const int drawn = below(10);
    return drawn <= static_cast<int>(Kind::reduce_to_root) ? static_cast<Kind>(drawn)
                                                           : Kind::reduce;
  }

  Tree random_tree() {
    std::vector<Tree> trees(size_);
    for (int rank = 0; rank < size_; ++rank) trees[rank] = {rank};
    for (; trees.size() > 1; trees.pop_back()) {
      std::ranges::shuffle(trees, random_);
      std::ranges::copy(trees.back(), std::back_inserter(trees.front()));
      trees.front().push_back(combine_two);
    }
    return trees.front();
  }

  void add_call(Kind kind) {
    const bool has_one_block = kind == Kind::broadcast || kind == Kind::reduce;
    const std::size_t count = kind == Kind::barrier ? 0
                              : has_many_nodes_ || kind == Kind::reduce_to_root
                                  ? 1 + below(1 << below(10))
                                  : 1 + below(1 << below(has_one_block              ? 18
                                                         : kind == Kind::all_to_all ? 13
                                                                                    : 16));
    const int root = below(size_);
    for (int rank = 0; rank < size_; ++rank) {
      OwnCall& own = calls_[rank].emplace_back();
      const int blocks =
          kind == Kind::all_to_all || (kind == Kind::scatter && rank == root) ? size_ : 1;
      const bool is_short = lengths_ == Lengths::uneven && kind != Kind::barrier &&
                            kind != Kind::allgather && kind < Kind::reduce;
      const std::size_t given = is_short ? count >> below(2) * below(12) : count;
      own.in.resize(given * blocks);
      std::ranges::generate(own.in, [this] { return static_cast<double>(random_()) / 7; });
      own.call = {kind, &rosters_[rank], blocks_in(own.in, given, blocks), {}, root};
    }
    Order order{{.tree = has_many_nodes_ && below(4) > 0 ? doubling_tree(size_) : random_tree()}};
    if (rosters_[0].team_count() == 1 && count > 1)
      order.insert(order.begin(), {(1 + below(count - 1)) * sizeof(double), random_tree()});
    for (int rank = 0; rank < size_; ++rank)
      kind >= Kind::reduce ? expect_sums(rank, order) : expect_blocks(rank, count);
  }

  static Blocks blocks_in(Reals& reals, std::size_t count, int blocks) {
    return {reinterpret_cast<std::byte*>(reals.data()), count * sizeof(double), blocks};
  }

  void expect_blocks(int rank, std::size_t count) {
    OwnCall& own = calls_[rank].back();
    const Kind kind = own.call.kind;
    const bool is_from_root = kind == Kind::broadcast || kind == Kind::scatter;
    const int blocks = is_from_root ? 1 : kind == Kind::gather && rank != own.call.root ? 0 : size_;
    const int own_block = kind == Kind::scatter || kind == Kind::all_to_all ? rank : 0;
    for (std::size_t index = 0; index < blocks * count; ++index) {
      const int sender = is_from_root ? own.call.root : static_cast<int>(index / count);
      const std::size_t given = calls_[sender].back().call.in.bytes / sizeof(double);
      own.expected.push_back(
          index % count < given ? input_of(sender)[own_block * given + index % count] : -1);
      own.out.push_back(sender == rank ? own.expected.back() : -1);
    }
    own.call.out = blocks_in(own.out, count, blocks);
  }

  void expect_sums(int rank, const Order& order) {
    OwnCall& own = calls_[rank].back();
    const bool is_rooted = own.call.kind == Kind::reduce_to_root;
    const bool wants_all = is_rooted || below(2) == 0;
    const std::size_t first = wants_all ? 0 : below(own.in.size());
    own.out.resize(wants_all ? own.in.size() : below(own.in.size() - first));
    if (is_rooted && rank != own.call.root) own.out.clear();
    for (std::size_t index = first; index < first + own.out.size(); ++index) {
      const Section& section =
          index * sizeof(double) < order.front().end_offset ? order.front() : order.back();
      own.expected.push_back(
          sum_by(section.tree, [&](int sender) { return input_of(sender)[index]; }));
    }
    own.plan = make_plan(rosters_[rank], order, real_sum());
    own.call.plan = &own.plan.value();
    own.call.out = blocks_in(own.out, own.out.size(), 1);
    own.call.out_offset = first * sizeof(double);
  }

  const Lengths lengths_;
  const bool has_many_nodes_;
  std::minstd_rand random_;
  const int size_;
  std::vector<std::deque<OwnCall>> calls_;  // by rank
  std::deque<FakeCarrier> carriers_;
  std::deque<Collectives> ranks_;
  std::deque<Roster> rosters_;
};

TEST(Collectives, GiveTheRightBytesWheneverABoardIsClosed) {
  for (unsigned seed = 1; seed <= 500; ++seed)
    ASSERT_NO_FATAL_FAILURE(RandomJob(seed).run()) << "seed " << seed;
}

TEST(Collectives, PutShortBlocksAtTheirPlaces) {
  for (unsigned seed = 1; seed <= 300; ++seed)
    ASSERT_NO_FATAL_FAILURE(RandomJob(seed, RandomJob::Lengths::uneven).run()) << "seed " << seed;
}

TEST(Collectives, KeepTheOrderOfAShortSumOnManyNodes) {
  for (unsigned seed = 1; seed <= 60; ++seed) {
    ASSERT_NO_FATAL_FAILURE(
        RandomJob(seed, RandomJob::Lengths::equal, RandomJob::Nodes::many).run())
        << "seed " << seed;
  }
}

Roster roster_in_blocks(int nodes, int ranks_on_node, int own_rank) {
  std::vector<Seat> seats(static_cast<std::size_t>(nodes * ranks_on_node));
  for (int rank = 0; rank < std::ssize(seats); ++rank) seats[rank].board = 1 + rank / ranks_on_node;
  return {1, seats, own_rank};
}

TEST(Collectives, ARankOf512NodesSendsOnePartialSumInEachOfFiveRounds) {
  const Roster roster = roster_in_blocks(512, 4, 777);
  for (const Order& order : {Order{{.tree = doubling_tree(2048)}}, cheapest_order(roster)}) {
    const std::vector<Round> rounds = make_plan(roster, order, real_sum()).value().rounds.own;
    EXPECT_EQ(rounds.size(), 5);
    for (const Round& round : rounds) {
      EXPECT_EQ(round.own_partial_count, 1);
      for (const std::vector<Exchange>& speaker : round.by_speaker)
        EXPECT_TRUE(speaker.empty() || (speaker.size() == 1 &&
                                        speaker[0].destinations == std::vector{speaker[0].source}));
    }
  }
}

TEST(Collectives, TakeASumOf4KibibytesOnManyNodes) {
  for (const int nodes : {17, 100, 128, 384, 500, 512, 1000}) {
    for (const int ranks_on_node : {2, 4, 6, 24, 128}) {
      const Roster roster = roster_in_blocks(nodes, ranks_on_node, 0);
      const Plan plan =
          make_plan(roster, {{.tree = doubling_tree(roster.size())}}, real_sum()).value();
      EXPECT_TRUE(is_worthwhile(
          {.kind = Kind::reduce, .roster = &roster, .in = {.bytes = 4 * kibibyte}, .plan = &plan}))
          << nodes << " nodes of " << ranks_on_node << ": " << plan.rounds.operands_max;
    }
  }
}

}  // namespace
}  // namespace ferry::rank::collectives
