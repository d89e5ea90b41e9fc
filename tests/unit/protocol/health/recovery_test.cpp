#include "protocol/health/recovery.h"

#include <gtest/gtest.h>

namespace ferry::protocol::health {
namespace {

class HealthRecovery : public testing::Test {
 protected:
  void close() { node_ = {false, node_.cordon_count + 1}; }

  void fail_check() {
    recovery_.on_failure();
    const Recovery::Node before = node_;
    close();
    recovery_.on_drain(before, node_);
  }

  // Whether the node opens in that time.
  bool pass_for(Duration length) {
    for (const Instant end = now_ + length; now_ < end; now_ += 5s) {
      if (recovery_.on_success(node_, now_)) return node_.is_open = true;
    }
    return false;
  }

 private:
  Recovery recovery_;
  Recovery::Node node_;
  Instant now_;
};

TEST_F(HealthRecovery, TakesAnUnbrokenMinute) {
  fail_check();
  EXPECT_FALSE(pass_for(55s));
  fail_check();
  EXPECT_FALSE(pass_for(55s));
  EXPECT_TRUE(pass_for(10s));
}

TEST_F(HealthRecovery, TakesLongerAfterARelapseUntilTheNodeHasLongBeenWell) {
  fail_check();
  EXPECT_TRUE(pass_for(65s));
  fail_check();
  EXPECT_FALSE(pass_for(115s));
  EXPECT_TRUE(pass_for(10s));
  EXPECT_FALSE(pass_for(2h));
  fail_check();
  EXPECT_TRUE(pass_for(65s));
}

TEST_F(HealthRecovery, LeavesANodeThatSomeoneElseHasClosedBefore) {
  close();
  fail_check();
  EXPECT_FALSE(pass_for(2h));
}

TEST_F(HealthRecovery, LeavesANodeThatSomeoneElseHasClosedSince) {
  fail_check();
  close();
  EXPECT_FALSE(pass_for(2h));
  fail_check();
  EXPECT_FALSE(pass_for(2h));
}

}  // namespace
}  // namespace ferry::protocol::health
