#include "protocol/tree/signal_log.h"

#include <gmock/gmock.h>

#include <csignal>

namespace ferry::protocol::tree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(SignalLog, ALateStopDoesNotUndoALaterLaunchersContinue) {
  SignalLog earlier;
  earlier.append(1, SIGUSR1);
  earlier.append(1, SIGSTOP);
  SignalLog later;
  later.append(2, SIGCONT);
  EXPECT_THAT(earlier.since(later), ElementsAre(SIGUSR1));
  EXPECT_THAT(later.since(earlier), ElementsAre(SIGCONT));
  EXPECT_EQ(earlier.stopped_by(), 1);
  EXPECT_TRUE(later.merge(earlier));
  EXPECT_FALSE(later.merge(earlier));
  EXPECT_FALSE(later.stopped_by());
}

TEST(SignalLog, TheSignalsOfADroppedLauncherDoNotComeAgain) {
  SignalLog old;
  old.append(1, SIGUSR1);
  SignalLog log = old;
  for (Incarnation more = 0; more < SignalLog::launchers_max; ++more) log.append(2 + more, SIGUSR2);
  EXPECT_EQ(log.series.size(), SignalLog::launchers_max);
  EXPECT_THAT(old.since(log), IsEmpty());
  EXPECT_FALSE(log.merge(old));
}

}  // namespace
}  // namespace ferry::protocol::tree
