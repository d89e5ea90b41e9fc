#include "agent/memory/memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "agent/memory/ended_programs.h"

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

using FaultBytes = AvailableMemory;

TEST_F(FaultBytes, AreThoseOfTheLargestSmallHugePageThatIsAlwaysUsed) {
  const std::string top = "/sys/kernel/mm/transparent_hugepage";
  EXPECT_EQ(read_fault_bytes(root), 4096);
  write(top + "/enabled", "always [madvise] never\n");
  write(top + "/hugepages-16kB/enabled", "[always] inherit madvise never\n");
  write(top + "/hugepages-64kB/enabled", "always [inherit] madvise never\n");
  write(top + "/hugepages-128kB/enabled", "always inherit madvise [never]\n");
  write(top + "/hugepages-2048kB/enabled", "[always] inherit madvise never\n");
  EXPECT_EQ(read_fault_bytes(root), 16 * 1024);
  write(top + "/enabled", "[always] madvise never\n");
  EXPECT_EQ(read_fault_bytes(root), 64 * 1024);
}

TEST(EndedPrograms, CountByTheirMarksWhereAFaultBringsSeveralPages) {
  const EndedProgram program{.faults = 1100, .early_faults = 10, .mark_pages = 4000};
  EXPECT_EQ(joint_peak_bytes({program}, 4096), 1100 * 4096);
  EXPECT_EQ(joint_peak_bytes({program}, 16384), 10 * 16384 + 4000 * 4096);
}

}  // namespace
}  // namespace ferry::agent
