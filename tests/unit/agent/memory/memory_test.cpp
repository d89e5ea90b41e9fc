#include "agent/memory/memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace ferry::agent {
namespace {

struct AvailableMemory : testing::Test {
  AvailableMemory() { write("/proc/meminfo", "MemTotal: 900 kB\nMemAvailable:   100 kB\n"); }
  ~AvailableMemory() override { std::filesystem::remove_all(root); }

  void write(const std::string& path, const char* text) const {
    std::filesystem::create_directories(std::filesystem::path(root + path).parent_path());
    std::ofstream(root + path) << text;
  }

  std::string root = testing::TempDir() + "ferry-memory-" + std::to_string(getpid());
};

TEST_F(AvailableMemory, IsTheMachinesWithoutALimit) {
  write("/proc/self/cgroup", "0::/job\n");
  write("/sys/fs/cgroup/job/memory.max", "max\n");
  EXPECT_EQ(available_memory_bytes(root), 102'400);
}

TEST_F(AvailableMemory, HeedsALimitFurtherUpAndCountsItsCacheAsFree) {
  write("/proc/self/cgroup", "0::/job/step\n");
  write("/sys/fs/cgroup/job/memory.max", "5000\n");
  write("/sys/fs/cgroup/job/memory.current", "4000\n");
  write("/sys/fs/cgroup/job/memory.stat", "anon 3700\ninactive_file 200\nactive_file 100\n");
  EXPECT_EQ(available_memory_bytes(root), 1300);
}

TEST_F(AvailableMemory, KnowsTheOlderHierarchy) {
  write("/proc/self/cgroup", "5:cpu:/other\n4:memory:/job\n");
  write("/sys/fs/cgroup/memory/job/memory.limit_in_bytes", "5000\n");
  write("/sys/fs/cgroup/memory/job/memory.usage_in_bytes", "6000\n");
  EXPECT_EQ(available_memory_bytes(root), 0);
}

}  // namespace
}  // namespace ferry::agent
