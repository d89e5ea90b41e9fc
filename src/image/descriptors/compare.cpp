// Comparing the rebuilt table of descriptors with the frozen one.
#include <fcntl.h>
#include <linux/kcmp.h>
#include <unistd.h>

#include <algorithm>

#include "image/descriptors/table.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// The kernel sets O_LARGEFILE on every file that open() returns, while the C library defines it as
// 0.
constexpr int kernel_large_file = 0100000;
constexpr int ignored_flags = opening_flags | kernel_large_file;

class Comparison {
 public:
  Comparison(int pid, const Descriptor& frozen, const DescriptorSources& sources)
      : pid_(pid), frozen_(frozen), sources_(sources) {}

  Result<> run() {
    info_ = FERRY_TRY(read_proc(pid_, fmt::format("fdinfo/{}", frozen_.number)));
    if (stat(proc_path(pid_, fmt::format("fd/{}", frozen_.number)).c_str(), &status_) != 0)
      return fail_errno("cannot look at the new descriptor {}", frozen_.number);
    const auto flags = static_cast<int>(leading_number(value_after(info_, "flags"), 8));
    FERRY_TRY(expect("flags", frozen_.flags & ~ignored_flags, flags & ~ignored_flags));
    FERRY_TRY(check_opening_flags(flags));
    if (!std::holds_alternative<OpenExternalFd>(frozen_.target)) {
      FERRY_TRY(expect("type", frozen_.type, status_.st_mode & S_IFMT));
      FERRY_TRY(expect("device", frozen_.special_device, status_.st_rdev));
    }
    return std::visit([this](const auto& target) { return this->compare(target); }, frozen_.target);
  }

 private:
  Result<> expect(std::string_view what, std::uint64_t frozen, std::uint64_t rebuilt) const {
    if (frozen == rebuilt) return {};
    return fail("its descriptor {} has the {} {:#x}, and would have {:#x} at the destination",
                frozen_.number, what, frozen, rebuilt);
  }

  // A file that has lost its name cannot always be opened with them again.
  Result<> check_opening_flags(int rebuilt) const {
    const Result<> same = expect("flags", frozen_.flags, rebuilt);
    if (((frozen_.flags ^ rebuilt) & opening_flags) == 0) return {};
    return sources_.accepted.check(Loss::attributes, "{}", same.error().message);
  }

  Result<> expect_offset(std::int64_t offset) const {
    return expect("offset", offset, leading_number(value_after(info_, "pos")));
  }

  Result<> expect_file(const Result<struct stat>& checked) const {
    if (inode_of(FERRY_TRY(checked)) == inode_of(status_)) return {};
    return fail_transient("the file behind its descriptor {} was replaced during the move",
                          frozen_.number);
  }

  Result<> compare(const OpenFile& file) const {
    FERRY_TRY(expect_file(sources_.files.status_of(file.file)));
    return expect_offset(file.offset);
  }

  Result<> compare(const OpenDirectory& directory) const {
    FERRY_TRY(expect_file(sources_.files.status_of_directory(directory.path)));
    return expect_offset(directory.offset);
  }

  Result<> compare(const OpenPath& named) const { return expect_offset(named.offset); }

  Result<> compare(const Duplicate& duplicate) const {
    if (syscall(SYS_kcmp, pid_, pid_, KCMP_FILE, frozen_.number, duplicate.original) == 0)
      return {};
    return fail("its descriptor {} would not be a duplicate of {} at the destination",
                frozen_.number, duplicate.original);
  }

  Result<> compare(const SharedDescriptor& shared) const {
    const int holder = sources_.tree.host_pids.at(shared.pid);
    if (syscall(SYS_kcmp, pid_, holder, KCMP_FILE, frozen_.number, shared.number) == 0) return {};
    return fail("its descriptor {} would not be shared with process {} at the destination",
                frozen_.number, shared.pid);
  }

  Result<> compare(const EventCounter& counter) const {
    return expect("count", counter.count, leading_number(value_after(info_, "eventfd-count"), 16));
  }

  Result<> compare(const SignalReader& reader) const {
    return expect("signals", reader.signals, leading_number(value_after(info_, "sigmask"), 16));
  }

  Result<> compare(const EventTimer& timer) const {
    return expect("clock", timer.clock, leading_number(value_after(info_, "clockid")));
  }

  Result<> compare(const Epoll& epoll) const {
    const auto is_watch = [](std::string_view line) { return line.starts_with("tfd:"); };
    return expect("number of watches", epoll.watches.size(),
                  std::ranges::count_if(lines_of(info_), is_watch));
  }

  // /proc shows no more of these than their type and flags. Each is named, so that a new kind does
  // not compile without a comparison.
  static Result<> compare(const OpenExternalFd&) { return {}; }
  static Result<> compare(const PipeEnd&) { return {}; }
  static Result<> compare(const SocketEnd&) { return {}; }
  static Result<> compare(const ListeningSocket&) { return {}; }
  static Result<> compare(const Section&) { return {}; }  // its part verifies it

  int pid_;
  const Descriptor& frozen_;
  const DescriptorSources& sources_;
  std::string info_;
  struct stat status_{};
};

}  // namespace

Result<> compare_descriptors(int pid, const std::vector<Descriptor>& frozen,
                             const DescriptorSources& sources) {
  const std::vector<int> numbers = FERRY_TRY(list_proc(pid, "fd"));
  if (!std::ranges::equal(numbers, frozen, {}, {}, &Descriptor::number)) {
    return fail("it has {} descriptors, and would have {} or other numbers at the destination",
                frozen.size(), numbers.size());
  }
  for (const Descriptor& descriptor : frozen) FERRY_TRY(Comparison(pid, descriptor, sources).run());
  return {};
}

}  // namespace ferry::image
