#include "agent/output/spool.h"

#include <gtest/gtest.h>

#include <random>

namespace ferry::agent {
namespace {

TEST(Spool, IsAQueueOfBytesWhoseSharedPartNeverChanges) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Spool spool;
  Spool shared;
  Bytes model;
  Bytes model_of_shared;
  for (int step = 0; step < 2000; ++step) {
    const std::size_t count = random() % (step % 2 == 0 ? 50 : 50'000);
    const auto end = model.begin() + static_cast<std::ptrdiff_t>(std::min(count, model.size()));
    switch (random() % 5) {
      case 0:
        ASSERT_EQ(spool.take(count), Bytes(model.begin(), end));
        model.erase(model.begin(), end);
        break;
      case 1:
        spool.drop(count);
        model.erase(model.begin(), end);
        break;
      case 2:
        ASSERT_EQ(shared.take(SIZE_MAX), model_of_shared);
        shared.share(spool);
        model_of_shared = model;
        break;
      default:
        Bytes more(count);
        for (std::byte& each : more) each = static_cast<std::byte>(random());
        spool.append(more);
        model.insert(model.end(), more.begin(), more.end());
    }
    ASSERT_EQ(spool.size(), model.size());
  }
}

}  // namespace
}  // namespace ferry::agent
