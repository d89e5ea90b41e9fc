#include "base/lifetime.h"

#include <gtest/gtest.h>

#include <thread>

namespace ferry {
namespace {

using namespace std::chrono_literals;

struct SlowCleanUp {
  bool& is_done;
  ~SlowCleanUp() {
    std::this_thread::sleep_for(20ms);
    is_done = true;
  }
};

struct Work {
  Lifetime lifetime;
  SlowCleanUp clean_up;
};

TEST(Lifetime, EndsAfterTheCleanUpOnAnotherThread) {
  bool is_done = false;
  std::shared_ptr<Work> work(new Work{.clean_up = {is_done}});
  const Lifetime::Watch watch = work->lifetime.watch();
  EXPECT_FALSE(watch.has_ended());
  const std::jthread worker([work = std::move(work)]() mutable { work.reset(); });
  while (!watch.has_ended()) std::this_thread::yield();
  EXPECT_TRUE(is_done);
}

}  // namespace
}  // namespace ferry
