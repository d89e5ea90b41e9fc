#include "protocol/health/recovery.h"

#include <gtest/gtest.h>

namespace ferry::protocol::health {
namespace {

class HealthRecovery : public testing::Test {
 protected:
  void fail_check() {
    recovery_.on_failure();
    is_held_ = true;
  }

  // Whether the hold ends in that time.
  bool pass_for(Duration length) {
    for (const Instant end = now_ + length; now_ < end; now_ += 5s) {
      if (!recovery_.on_success(is_held_, now_)) continue;
      is_held_ = false;
      return true;
    }
    return false;
  }

 private:
  Recovery recovery_;
  bool is_held_ = false;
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

}  // namespace
}  // namespace ferry::protocol::health
