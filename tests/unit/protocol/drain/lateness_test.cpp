#include "protocol/drain/lateness.h"

#include <gmock/gmock.h>

namespace ferry::protocol::drain {
namespace {

using enum Lateness::Standing;
using testing::ElementsAre;
using testing::IsEmpty;

// A notice of 100 s.
struct LatenessTest : testing::Test {
  LatenessTest() { lateness.on_deadline(now + 100s, true, now); }

  // The machine is looked at only when it asks for that.
  void stand(Lateness::Standing standing, Duration time) {
    const Instant end = now + time;
    for (; now < end; now = std::min(end, lateness.next_look())) {
      if (lateness.advance(standing, now) && lateness.take_signal())
        signals.push_back((now - Instant()) / 1s);
    }
  }

  Lateness lateness;
  Instant now;
  std::vector<std::int64_t> signals;  // their seconds
};

TEST_F(LatenessTest, ANodeWithoutRoomKeepsHalfOfItsNotice) {
  stand(held_up, 200s);
  EXPECT_THAT(signals, ElementsAre(50));
}

TEST_F(LatenessTest, ANodeWhoseDrainHasGivenUpKeepsFourFifths) {
  stand(given_up, 200s);
  EXPECT_THAT(signals, ElementsAre(20));
}

TEST_F(LatenessTest, OneFailedAttemptLateInTheNoticeGivesNoAlarm) {
  stand(leaving, 70s);
  stand(held_up, 2s);
  stand(leaving, 20s);
  stand(empty, 100s);
  EXPECT_THAT(signals, IsEmpty());
}

TEST_F(LatenessTest, AttemptsThatAllFailDoNotPutTheSignalOff) {
  for (int attempt = 0; attempt < 50; ++attempt) stand(leaving, 1s), stand(held_up, 1s);
  EXPECT_THAT(signals, ElementsAre(67));
}

TEST_F(LatenessTest, ARepeatedOrderBeforeTheDeadlineSendsNoSecondSignal) {
  EXPECT_TRUE(lateness.take_signal());
  stand(given_up, 30s);
  lateness.on_deadline(now + 70s, true, now);
  EXPECT_FALSE(lateness.take_signal());
}

TEST_F(LatenessTest, AfterTheDeadlineOnlyAnOrderIsANewNotice) {
  stand(given_up, 110s);
  lateness.on_deadline(now + 100s, false, now);
  stand(given_up, 110s);
  lateness.on_deadline(now + 100s, true, now);
  stand(given_up, 110s);
  EXPECT_THAT(signals, ElementsAre(20, 240));
}

TEST_F(LatenessTest, ANearerDeadlineCounts) {
  stand(held_up, 10s);
  lateness.on_deadline(now + 30s, false, now);
  stand(held_up, 100s);
  EXPECT_THAT(signals, ElementsAre(20));
}

}  // namespace
}  // namespace ferry::protocol::drain
