// A new kind of state needs a part and its place in the list, and nothing else.
#include "unit/image/mock_device/part.h"
#include "unit/image/moving.h"

namespace ferry::image::mock_device {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class MockDevice : public testing::Test {
 protected:
  void SetUp() override {
    driver = {};
    state_parts().insert(std::ranges::find(state_parts(), "memory", &StatePart::name), part());
  }
  void TearDown() override { state_parts() = usual_parts; }

  const std::vector<StatePart> usual_parts = state_parts();
  const std::string intact = "42 42 b'kept' False\n";
  ObstacleCheck check;
  Hosted hosted = python(R"(
import termios
device = os.open('/dev/ptmx', os.O_RDWR | os.O_NOCTTY | os.O_NONBLOCK); twin = os.dup(device)
fcntl.ioctl(device, termios.TIOCSWINSZ, bytes([42] + [0] * 7))
c = ctypes.CDLL(None); c.shmat.restype = ctypes.c_void_p
segment = c.shmget(0, 4096, 0o600); memory = c.shmat(segment, None, 0); c.shmctl(segment, 0, None)
ctypes.memmove(memory, b'kept', 4)
ready(); input()
print(*(fcntl.ioctl(each, termios.TIOCGWINSZ, bytes(8))[0] for each in (device, twin)),
      ctypes.string_at(memory, 4), os.get_blocking(twin))
)");
};

TEST_F(MockDevice, IsRefusedWithoutItsPart) {
  state_parts() = usual_parts;
  EXPECT_THAT(error_of(status_of(hosted, check)), HasSubstr("ptmx"));
  EXPECT_THAT(error_of(Move(hosted).prepare()), HasSubstr("ptmx"));
}

TEST_F(MockDevice, MovesWithItsDescriptorsAndItsMemory) {
  must(status_of(hosted, check));
  Move attempt(hosted);
  attempt.copy_ahead(Route(2), Checkpointer::Tracking::off, [] {});
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), intact);
  EXPECT_THAT(driver.at_source, ElementsAre("quiesce", "retire"));
  EXPECT_THAT(driver.at_destination, ElementsAre("firmware", "activate"));
}

TEST_F(MockDevice, ItsRefusalShowsInStatusDryRunAndMove) {
  driver.is_busy = true;
  Checkpointer checkpointer(*hosted.process);
  EXPECT_THAT(error_of(status_of(hosted, check)), HasSubstr("is busy"));
  EXPECT_THAT(error_of(checkpointer.try_capture()), HasSubstr("is busy"));
  EXPECT_THAT(error_of(checkpointer.freeze()), HasSubstr("is busy"));
  EXPECT_THAT(driver.at_source, ElementsAre("quiesce", "resume", "quiesce", "resume"));
  EXPECT_EQ(finish(hosted), intact);
}

TEST_F(MockDevice, ADestinationWithoutTheDeviceRefuses) {
  driver.is_absent = true;
  const Result<> prepared = Move(hosted).prepare();
  ASSERT_THAT(error_of(prepared), HasSubstr("no mock device"));
  EXPECT_EQ(prepared.error().side, Side::destination);
}

TEST_F(MockDevice, ADestinationWithoutThePartRefuses) {
  const Manifest manifest = must(Checkpointer(*hosted.process).inspect());
  state_parts() = usual_parts;
  EXPECT_THAT(error_of(Restorer::prepare(manifest, Hosted().make_host_resources())),
              HasSubstr("of the kind 'mock-device'"));
}

TEST_F(MockDevice, AFaultyRestoreIsDiscardedAndTheRankRunsOn) {
  driver.loses_register = true;
  Move attempt(hosted);
  EXPECT_THAT(error_of(attempt.copy(Route())), HasSubstr("lost its register"));
  attempt.restorer.reset();
  attempt.checkpointer.thaw();
  EXPECT_THAT(driver.at_source, ElementsAre("quiesce", "resume"));
  EXPECT_THAT(driver.at_destination, ElementsAre("discard"));
  EXPECT_EQ(finish(hosted), intact);
}

}  // namespace
}  // namespace ferry::image::mock_device
