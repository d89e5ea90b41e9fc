// The time at which each process has started, by which libraries tell it from a later one with its
// pid.

#include "base/codec.h"
#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"

namespace ferry::image {
namespace {

using StartTimes = std::vector<keeper::StartTime>;

class StartTimesSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<> capture(const Inspection&) override {
    times_ = FERRY_TRY(rank().process.kept->start_times());
    return {};
  }

  Result<Bytes> save(Streams, TreeImage&) override { return encode(times_); }

 private:
  StartTimes times_;
};

class StartTimesDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    wanted_ = FERRY_TRY(decode<StartTimes>(section));
    return {};
  }

  Result<> restore() override {
    for (const Image& process : rank().image.processes) {
      const auto entry = std::ranges::find(wanted_, process.pid, &keeper::StartTime::pid);
      // Only with ferry's library does a process's own clock show that time.
      if (entry != wanted_.end() && process.known_files) entry->cpu_time = process.cpu_times.total;
    }
    shown_ = FERRY_TRY(rank().process->kept->start_times(wanted_));
    return {};
  }

  Result<> verify() override {
    for (const Image& process : rank().image.processes) {
      if (std::ranges::count(shown_, process.pid, &keeper::StartTime::pid) == 0 ||
          std::ranges::count(wanted_, process.pid, &keeper::StartTime::pid) == 0)
        return fail("the start time of its process {} cannot be read", process.pid);
    }
    return {};
  }

 private:
  StartTimes wanted_;
  StartTimes shown_;
};

}  // namespace

StatePart start_times_part() {
  return make_part<StartTimesSource, StartTimesDestination>("start-times");
}

}  // namespace ferry::image
