// The lock that Java holds on its file of counters, through the mapping alone. It guards no data,
// and only keeps another Java from removing the file as stale. So unlike other locks it needs no
// handover: the destination queues for it, and gets it when the source's copy ends.
#include "image/parts/java_counters.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include "base/detached.h"
#include "base/log.h"
#include "image/arriving_rank.h"
#include "image/borrow.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

struct LockedMapping {
  std::int32_t pid = 0;  // as the rank sees it
  Address start = 0;

  bool operator==(const LockedMapping&) const = default;
};

bool has_lock_on_descriptor(const TreeImage& image, const File& file) {
  return std::ranges::any_of(all_descriptors(image), [&](const Descriptor& descriptor) {
    return std::ranges::count(descriptor.locks, file.stamp.inode, &Lock::inode) > 0;
  });
}

class JavaCountersSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Bytes> save(Streams, TreeImage&) override {
    const TreeImage& image = *rank().image;
    std::vector<LockedMapping> locked;
    std::set<FileIndex> tried;
    for (const Image& process : image.processes) {
      for (const Mapping& mapping : process.resources.layout.mappings) {
        if (!mapping.file) continue;
        const File& file = image.files.files.at(*mapping.file);
        if (!holds_java_counters(mapping, file) || has_lock_on_descriptor(image, file) ||
            !tried.insert(*mapping.file).second)
          continue;
        const Fd probe = FERRY_TRY(open_file(seen_by(rank().main_pid, file.path), O_RDONLY));
        if (flock(probe.get(), LOCK_SH | LOCK_NB) != 0)
          locked.push_back({process.pid, mapping.range.start});
      }
    }
    return encode(locked);
  }
};

class JavaCountersDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    locked_ = FERRY_TRY(decode<std::vector<LockedMapping>>(section));
    return {};
  }

  Result<> restore() override {
    if (locked_.empty()) return {};
    return rank().for_each([this](RestoreTarget& target, const Image& each) -> Result<> {
      for (const Mapping& mapping : each.resources.layout.mappings) {
        if (mapping.file &&
            std::ranges::count(locked_, LockedMapping{each.pid, mapping.range.start}) > 0)
          files_.push_back(FERRY_TRY(map_again(target.as_socket_owner(), mapping)));
      }
      return {};
    });
  }

  // The memory part compares the mappings.
  Result<> verify() override { return {}; }

  void keep() override {
    for (Fd& file : std::exchange(files_, {})) {
      if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) continue;
      const Result<> awaited = run_detached([held = std::move(file)] {
        while (flock(held.get(), LOCK_EX) != 0 && errno == EINTR) continue;
      });
      if (!awaited) log_warning("Java's counters stay unlocked: {}", awaited.error().message);
    }
  }

 private:
  // Returns the open file that the mapping keeps.
  Result<Fd> map_again(SocketOwner process, const Mapping& mapping) const {
    Fd file = FERRY_TRY(rank().files->open(*mapping.file, O_RDWR));
    const auto [start, size] = mapping.range;
    Calls calls(process.tracee);
    const int number = FERRY_TRY(process.fd_passer.pass(calls, file.get()));
    calls.add("map Java's counters", SYS_mmap, start, size, mapping.protection,
              mapping.flags | MAP_FIXED, number, mapping.offset);
    process.fd_passer.close(calls, number);
    FERRY_TRY(calls.run());
    return file;
  }

  std::vector<LockedMapping> locked_;
  std::vector<Fd> files_;
};

}  // namespace

StatePart java_counters_part() {
  return make_part<JavaCountersSource, JavaCountersDestination>("java-counters");
}

}  // namespace ferry::image
