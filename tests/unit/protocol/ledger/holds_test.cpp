#include "protocol/ledger/holds.h"

#include <gtest/gtest.h>

namespace ferry::protocol::ledger {
namespace {

using enum Holder;

constexpr NodeId node = 3;

class NodeHolds : public testing::Test {
 protected:
  void sync() {
    job_.merge(holds_.take_writes());
    holds_.hear(job_.entries_about(node));
    job_.merge(holds_.take_writes());
  }

  // The job has all that the last agent has written.
  void start_agent(std::uint64_t boot, Generation machine = 0, bool counts_as_boot = false) {
    sync();
    holds_ = Holds({node, make_incarnation(machine, ++agents_ << 32), boot, counts_as_boot});
    sync();
  }

  std::uint64_t agents_ = 1;
  Ledger job_;
  Holds holds_{{node, make_incarnation(0, agents_ << 32), 1}};
};

TEST_F(NodeHolds, EachPartyLiftsOnlyItsOwn) {
  for (const Holder first : all_holders) {
    for (const Holder second : all_holders) {
      holds_.set({first, 1});
      holds_.set({second, 1});
      holds_.lift({second, 1});
      sync();
      EXPECT_EQ(holds_.is_closed(), first != second);
      EXPECT_EQ(job_.is_held(node, first), first != second);
      holds_.lift_all();
      EXPECT_EQ(holds_.describe(), "");
    }
  }
}

TEST_F(NodeHolds, ADrainOutlastsTheAgentAndEndsWithTheBoot) {
  for (const Holder holder : {user, host, slowness, health, scheduler, sigterm})
    holds_.set({holder});
  start_agent(1);
  EXPECT_EQ(holds_.parties().size(), 3U);
  EXPECT_TRUE(holds_.has(user) && holds_.has(host) && holds_.has(slowness));
  start_agent(2);
  EXPECT_FALSE(holds_.is_closed());
  EXPECT_FALSE(job_.is_held(node, user));
}

TEST_F(NodeHolds, ANewAgentIsTheRebootOfAStandIn) {
  holds_.set({user});
  start_agent(1, 0, true);
  EXPECT_FALSE(holds_.is_closed());
}

TEST_F(NodeHolds, AnotherAllocationCountsAsARebootUnlessTheNodeWasHandedBack) {
  holds_.set({user});
  holds_.set({scheduler});
  for (const std::uint32_t allocation : {1, 2}) {
    sync();
    holds_ = Holds({node, make_incarnation(0, ++agents_ << 32), 1, false, allocation});
    sync();
    EXPECT_EQ(holds_.is_closed(), allocation == 1);
  }
}

TEST_F(NodeHolds, TheRebootsOfARollDoNotEndTheDrainOfAUser) {
  for (const Party party : {Party{roll, 1}, {user}, {host}}) holds_.set(party);
  start_agent(2);
  start_agent(3);
  EXPECT_EQ(holds_.boot_of(roll), 1U);
  holds_.lift({roll, 1});
  start_agent(3);
  EXPECT_TRUE(holds_.has(user));
  EXPECT_FALSE(holds_.has(host));
  start_agent(4);
  EXPECT_FALSE(holds_.is_closed());
}

TEST_F(NodeHolds, ADrainOfANodeThatIsOffHoldsForItsNextBoot) {
  job_.merge(set_from_outside(job_, node, 0, {user}));
  holds_ = Holds({node, make_incarnation(0, ++agents_ << 32), 2});
  sync();
  EXPECT_EQ(holds_.boot_of(user), 2U);
  start_agent(3);
  EXPECT_FALSE(holds_.is_closed());
}

TEST_F(NodeHolds, ADrainOfASilentNodeOutranksWhatItsAgentHasDoneMeanwhile) {
  job_.merge(set_from_outside(job_, node, 0, {user}));
  for (int round = 0; round < 3; ++round) {
    holds_.set({user});
    holds_.lift({user});
  }
  sync();
  EXPECT_TRUE(holds_.has(user));
}

TEST_F(NodeHolds, LateNewsOfAnEarlierAgentOpensNothing) {
  holds_.set({user});
  holds_.lift({user});
  const Entries late = holds_.take_writes();
  start_agent(2);
  holds_.set({user});
  job_.merge(late);
  sync();
  EXPECT_TRUE(holds_.has(user));
  EXPECT_TRUE(job_.is_held(node, user));
}

TEST_F(NodeHolds, ARollThatWasTakenOverNeitherOpensNorClosesTheNode) {
  holds_.set({roll, 2});
  holds_.set({roll, 1});
  holds_.lift({roll, 1});
  EXPECT_TRUE(holds_.has(roll));
  holds_.lift({roll, 2});
  holds_.set({roll, 1});
  job_.merge(RollStep{node, 2, RollStep::Phase::returned});
  sync();
  EXPECT_FALSE(holds_.is_closed());
  holds_.set({roll, 1});
  EXPECT_FALSE(holds_.is_closed());
  holds_.set({roll, 3});
  EXPECT_TRUE(holds_.is_closed());
}

TEST_F(NodeHolds, AnotherMachineBeginsOpen) {
  holds_.set({roll, 1});
  holds_.set({user});
  start_agent(1, 1);
  EXPECT_FALSE(holds_.is_closed());
}

}  // namespace
}  // namespace ferry::protocol::ledger
