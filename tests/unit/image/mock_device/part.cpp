#include "unit/image/mock_device/part.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include "image/arriving_rank.h"
#include "image/borrow.h"
#include "image/leaving_rank.h"

namespace ferry::image::mock_device {
namespace {

constexpr std::string_view name = "mock-device";
enum class Handle : std::uint8_t { control, memory };

std::uint16_t register_of(const Fd& device) {
  winsize size{};
  ioctl(device.get(), TIOCGWINSZ, &size);
  return size.ws_row;
}

class Source : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection&, const TreeMember&,
                                 const FdInfo& seen) override {
    if (!seen.name.ends_with("/ptmx")) return {};
    if (driver.is_busy) return fail_transient("its mock device is busy");
    number_ = seen.number;
    return Claim::take(encode(Handle::control));
  }

  Result<Claim> claim_mapping(const Inspection&, const TreeMember&,
                              const SmapsEntry& entry) override {
    if (!entry.name.starts_with("/SYSV")) return {};
    range_ = entry.range;
    return Claim::take(encode(Handle::memory));
  }

  Result<Needs> needs(const Inspection&) override { return Needs{{}, range_.size}; }

  Result<> send_ahead(Streams streams, PrecopyProgress&, Checkpointer::Tracking) override {
    return send_section(*streams.front(), name, std::string("firmware"));
  }

  Result<> quiesce() override {
    driver.at_source.emplace_back("quiesce");
    return {};
  }

  Result<> capture(const Inspection&) override {
    const Frozen& main = rank().freezer.tree().main();
    register_ = register_of(FERRY_TRY(borrow(main.pidfd(), number_)));
    memory_.resize(range_.size);
    return main.memory().read(range_.start, memory_);
  }

  Result<Bytes> save(Streams, TreeImage&) override { return encode(register_); }
  Result<> send(Streams streams) override { return send_message(*streams.back(), memory_); }
  void resume() override { driver.at_source.emplace_back("resume"); }

  bool retire(const std::function<void()>&) override {
    driver.at_source.emplace_back("retire");
    return false;
  }

 private:
  int number_ = -1;
  Range range_;
  std::uint16_t register_ = 0;
  Bytes memory_;
};

class Destination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> fit(ByteView) override {
    if (driver.is_absent) return fail("the destination has no mock device");
    device_ = FERRY_TRY(open_file("/dev/ptmx", O_RDWR | O_NOCTTY));
    return {};
  }

  Result<> receive_ahead(ByteView section, Streams) override {
    driver.at_destination.push_back(FERRY_TRY(decode<std::string>(section)));
    return {};
  }

  Result<> load(ByteView section) override {
    register_ = FERRY_TRY(decode<std::uint16_t>(section));
    return {};
  }

  Result<> receive(Streams streams) override {
    return write_all(memory_.get(), FERRY_TRY(receive_message<Bytes>(*streams.back())));
  }

  Result<Fd> open(ByteView state, int flags) override {
    if (FERRY_TRY(decode<Handle>(state)) == Handle::memory)
      return open_file(path_to(memory_.get()), flags);
    return Fd(fcntl(device_.get(), F_DUPFD_CLOEXEC, 0));
  }

  Result<> restore() override {
    const winsize size{.ws_row = register_};
    if (!driver.loses_register) ioctl(device_.get(), TIOCSWINSZ, &size);
    return {};
  }

  Result<> verify() override {
    if (register_of(device_) == register_) return {};
    return fail("its mock device has lost its register");
  }

  Result<> activate(const LockNews&) override {
    driver.at_destination.emplace_back("activate");
    return {};
  }

  void discard() override { driver.at_destination.emplace_back("discard"); }

 private:
  Fd device_;
  Fd memory_{memfd_create("mock-device", MFD_CLOEXEC)};
  std::uint16_t register_ = 0;
};

}  // namespace

StatePart part() {
  return make_part<Source, Destination>(name);
}

}  // namespace ferry::image::mock_device
