// The threads of a rank's processes, with their ids, registers, signals and scheduling.

#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/parts/each_process.h"
#include "image/parts/list.h"
#include "image/proc.h"
#include "image/threads/scheduling.h"

namespace ferry::image {
namespace {

class ThreadsSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<> inspect(Inspection& found) override {
    if (found.purpose != Purpose::glance) return {};
    return found.for_each([](const InspectedProcess& each) -> Result<> {
      for (const int thread : FERRY_TRY(list_threads(each.member.host_pid)))
        FERRY_TRY(capture_scheduling(thread));
      return {};
    });
  }

  Result<Needs> needs(const Inspection& found) override {
    std::int32_t highest_id = 0;
    for (const InspectedProcess& each : found.processes) {
      FERRY_TRY(look_at_running(each.member, [&] {
        return highest_thread_id(each.member.host_pid).map([&](std::int32_t id) {
          highest_id = std::max(highest_id, id);
        });
      }));
    }
    return Needs{encode(highest_id)};
  }

  Result<Bytes> save(Streams, TreeImage& unsent) override {
    return save_each(unsent, &Image::threads);
  }
};

class ThreadsDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> fit(ByteView section) override {
    const auto highest_id = FERRY_TRY(decode<std::int32_t>(section));
    const std::int32_t pid_max = FERRY_TRY(rank().process->kept->pid_counter()).pid_max;
    if (highest_id < pid_max) return {};
    return fail(
        "it has a thread with the id {}, and the destination's ids end at {}; run "
        "`sysctl kernel.pid_max=4194304` there",
        highest_id, pid_max);
  }

  Result<> load(ByteView section) override {
    return load_each(section, rank().image, &Image::threads);
  }

  Result<> restore() override {
    FERRY_TRY(rank().for_each([this](RestoreTarget& target, const Image& each) {
      return target.start_threads(each, rank().node_map);
    }));
    return rank().process->kept->set_last_pid(rank().image.last_pid);
  }

  // The properties part compares each thread's ids and settings.
  Result<> verify() override {
    for (const Image& each : rank().image.processes) {
      const int pid = rank().tree.process(each).tracee().pid();
      const std::size_t count = FERRY_TRY(list_threads(pid)).size();
      if (count != each.threads.size())
        return fail("its process {} has {} threads, and would have {} at the destination", each.pid,
                    each.threads.size(), count);
    }
    return {};
  }
};

}  // namespace

StatePart threads_part() {
  return make_part<ThreadsSource, ThreadsDestination>("threads");
}

}  // namespace ferry::image
