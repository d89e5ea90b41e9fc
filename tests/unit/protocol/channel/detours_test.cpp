// Two ranks whose short messages may take detours that lose, repeat, delay and reorder them.
#include <random>

#include "unit/protocol/channel/desk.h"

namespace ferry::protocol::channel {
namespace {

std::size_t carry_detours(Desk& from, Desk& to) {
  for (const auto& [address, frame] : from.detours)
    to.channels.arrived_by_detour(address, as_bytes(frame));
  return std::exchange(from.detours, {}).size();
}

TEST(Detours, FramesThatAreAnsweredInTimeNeverTakeTheLink) {
  Desk one(0), other(1);
  acquaint(one, other);
  one.takes_detours = other.takes_detours = true;
  for (int step = 0; step < 10'000; ++step) {
    one.send(1, std::string(1000, 'a'));
    other.send(0, "b");
    ASSERT_EQ(carry_detours(one, other) + carry_detours(other, one), 2);
    one.wait(1ms);
    other.wait(1ms);
  }
  EXPECT_EQ(one.wire[1] + other.wire[0], "");
  EXPECT_EQ(other.inbox.size(), 10'000);
}

TEST(Detours, TheLinkResendsALostFrameSoon) {
  Desk one(0), other(1);
  acquaint(one, other);
  one.takes_detours = true;
  one.send(1, "lost");
  one.wait(2 * timeouts::channel_detour);
  carry(one, other);
  EXPECT_EQ(other.inbox, Texts{"lost"});
}

class RandomPair {
 public:
  explicit RandomPair(unsigned seed) : chance_(seed) {
    acquaint(desks_[0], desks_[1]);
    given_[0] = desks_[1].inbox = {"hello"};
    desks_[0].completed_sends = 1;
  }

  void act() {
    const Rank rank = chance_() % 2;
    Desk& own = desks_[rank];
    Desk& peer = desks_[1 - rank];
    const auto action = chance_() % 200;
    if (action < 50) return send(own);
    if (action < 60)
      return own.channels.send_bundle(peer.rank, as_bytes(std::string(chance_() % 300 + 1, 'x')));
    if (action < 110) return carry_a_detour(own, peer);
    if (action < 115) return carry_in_place(own, peer);
    if (action < 170) return carry(own, peer, 1 + chance_() % (1 << chance_() % 12));
    if (action < 180)
      return void(own.wire_bytes_max = own.wire[peer.rank].size() + chance_() % 3000);
    if (action < 190) return own.wait(chance_() % 30 * 1ms);
    if (action < 191) return own.channels.on_flush();
    if (action < 192 && own.open[peer.rank]) return own.channels.link_broke(peer.rank);
    if (action < 194) return set_crowded(own, !own.is_crowded);
    mend(own, peer);
  }

  void expect_all_delivered() {
    const auto is_settled = [](Desk& desk) { return desk.channels.settle(); };
    for (int step = 0; step < 1000 && !std::ranges::all_of(desks_, is_settled); ++step) {
      for (Desk& own : desks_) {
        own.wire_bytes_max = SIZE_MAX;
        set_crowded(own, false);
        mend(own, desks_[1 - own.rank]);
        carry(own, desks_[1 - own.rank]);
        own.wait(10ms);
      }
    }
    for (Desk& own : desks_) {
      ASSERT_FALSE(own.take<Abort>());
      ASSERT_TRUE(is_settled(own));
      ASSERT_EQ(own.completed_sends, given_[own.rank].size());
      ASSERT_TRUE(std::ranges::is_permutation(desks_[1 - own.rank].inbox, given_[own.rank]));
      ASSERT_TRUE(std::ranges::equal(desks_[1 - own.rank].announced(), given_[own.rank]));
      for (const std::string& bundle : own.bundles)
        ASSERT_EQ(bundle.find_first_not_of('x'), bundle.npos);
    }
  }

 private:
  // Credit runs out often, some messages go by rendezvous, and the counts on the wire wrap.
  static constexpr Limits limits{.window_bytes = 4000,
                                 .eager_bytes = 6000,
                                 .chunk_bytes = 2500,
                                 .first_sequence = UINT32_MAX - 50};

  static void set_crowded(Desk& own, bool is_crowded) {
    own.is_crowded = is_crowded;
    own.channels.release_credit();
  }

  static void carry_in_place(Desk& own, Desk& peer) {
    if (!peer.open[own.rank]) return;
    std::string& wire = own.wire[peer.rank];
    const MutableByteView room = peer.channels.receive_target_room(own.rank);
    const std::size_t bytes = std::min(room.size(), wire.size());
    if (bytes == 0) return;
    copy_bytes(as_bytes(wire).first(bytes), room.data());
    wire.erase(0, bytes);
    peer.channels.arrived_in_place(own.rank, bytes);
  }

  void send(Desk& own) {
    std::string& text =
        given_[own.rank].emplace_back(chance_() % (chance_() % 20 == 0 ? 9000 : 90), 0);
    for (char& each : text) each = static_cast<char>(chance_());
    own.takes_detours = chance_() % 4 != 0;
    own.send(1 - own.rank, text);
  }

  void carry_a_detour(Desk& own, Desk& peer) {
    if (own.detours.empty()) return;
    const auto chosen = own.detours.begin() + static_cast<int>(chance_() % own.detours.size());
    if (chance_() % 10 != 0)
      peer.channels.arrived_by_detour(chosen->first, as_bytes(chosen->second));
    if (chance_() % 4 != 0) own.detours.erase(chosen);
  }

  static void mend(Desk& own, Desk& peer) {
    if (own.open[peer.rank] && !peer.open[own.rank]) own.channels.link_broke(peer.rank);
    if (own.channels.is_flushed()) own.channels.on_resume();
    if (const std::optional<Dial> dial = own.take<Dial>()) put_through(own, *dial, peer);
    if (!own.open[peer.rank] || !peer.open[own.rank]) {
      for (Desk* each : {&own, &peer}) {
        if (each->open[1 - each->rank]) each->channels.link_broke(1 - each->rank);
      }
    }
  }

  std::mt19937 chance_;
  std::array<Desk, 2> desks_{Desk(0, limits), Desk(1, limits)};
  std::array<Texts, 2> given_;
};

TEST(Detours, EveryMessageComesOnceAndInOrderThroughLossesBreaksAndFlushes) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    RandomPair pair(seed);
    for (int step = 0; step < 1000; ++step) pair.act();
    ASSERT_NO_FATAL_FAILURE(pair.expect_all_delivered()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ferry::protocol::channel
