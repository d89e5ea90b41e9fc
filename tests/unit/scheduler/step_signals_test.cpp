#include "scheduler/step_signals.h"

#include <gtest/gtest.h>

namespace ferry::scheduler {
namespace {

TEST(ProcessTracking, OnlySomeSitesSignalWhatATaskHasStarted) {
  EXPECT_TRUE(signals_every_process("proctrack/linuxproc", ""));
  EXPECT_FALSE(signals_every_process("proctrack/pgid", "SignalChildrenProcesses=yes"));
  EXPECT_FALSE(signals_every_process("", ""));
  const auto under_cgroup = std::bind_front(signals_every_process, "proctrack/cgroup");
  EXPECT_FALSE(under_cgroup("ConstrainCores=yes\n"));
  EXPECT_FALSE(under_cgroup("#SignalChildrenProcesses=yes\n"));
  EXPECT_FALSE(under_cgroup("SignalChildrenProcesses=no # yes\nConstrainCores=yes"));
  EXPECT_FALSE(under_cgroup("SignalChildrenProcesses="));
  EXPECT_TRUE(under_cgroup("ConstrainCores=no\nSignalChildrenProcesses=yes\n"));
  EXPECT_TRUE(under_cgroup("ConstrainCores=no signalchildrenprocesses = True\r\n"));
}

}  // namespace
}  // namespace ferry::scheduler
