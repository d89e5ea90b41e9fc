// The threads of a rank's processes, with their ids, registers, signals and scheduling.

#include <sys/syscall.h>
#include <unistd.h>

#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/parts/each_process.h"
#include "image/parts/list.h"
#include "image/proc.h"
#include "image/source/robust_mutexes.h"
#include "image/threads/scheduling.h"

namespace ferry::image {
namespace {

// Of a running process, with only their robust lists.
Result<std::vector<Thread>> glimpse_threads(int pid) {
  std::vector<Thread> threads;
  for (const int id : FERRY_TRY(list_threads(pid))) {
    Range& list = threads.emplace_back().robust_list;
    syscall(SYS_get_robust_list, id, &list.start, &list.size);  // it may just have ended
  }
  return threads;
}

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

  // A move checks this when it captures the threads.
  Result<> check(const Inspection& found) override {
    if (found.purpose != Purpose::status) return {};
    for (const InspectedProcess& each : found.processes) {
      const int pid = each.member.host_pid;
      const auto look = [&]() -> Result<> {
        const RemoteMemory memory = FERRY_TRY(RemoteMemory::open(pid));
        return check_robust_mutexes(memory, FERRY_TRY(glimpse_threads(pid)), each.resources.layout,
                                    found.files.files, found.accepted);
      };
      FERRY_TRY(look_at_running(each.member, look));
    }
    return {};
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
