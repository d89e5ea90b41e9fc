// Building the table of descriptors at the destination. The host opens each descriptor, and passes
// it to the process.
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "image/borrow.h"
#include "image/descriptors/events.h"
#include "image/descriptors/pipes.h"
#include "image/descriptors/settings.h"
#include "image/descriptors/sockets.h"
#include "image/descriptors/table.h"
#include "image/descriptors/terminal.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

Result<Fd> at_offset(Fd file, std::int64_t offset) {
  if (offset != 0 && lseek(file.get(), offset, SEEK_SET) != offset)
    return fail_errno("cannot seek in a file");
  return file;
}

class Opener {
 public:
  Opener(int pid, std::int32_t own_pid, const DescriptorSources& sources)
      : pid_(pid), own_pid_(own_pid), sources_(sources), tree_(sources.tree) {}

  // Empty if a state part has already put the descriptor in its place.
  Result<Fd> open(const Descriptor& descriptor) {
    number_ = descriptor.number;
    flags_ = descriptor.flags & lasting_flags;
    all_flags_ = descriptor.flags & (lasting_flags | opening_flags);
    Fd opened = FERRY_TRY(std::visit(
        [this](const auto& target) { return this->open_target(target); }, descriptor.target));
    if (opened) fcntl(opened.get(), F_SETFL, flags_);
    return opened;
  }

 private:
  // Descriptors with other flags than the first have opened it anew, as /dev/stderr for example.
  Result<Fd> open_target(const OpenExternalFd& wanted) const {
    const auto external_fd =
        std::ranges::find(sources_.external_fds, wanted.number, &ExternalFd::number);
    if (external_fd == sources_.external_fds.end())
      return fail("the destination has no external descriptor {}", wanted.number);
    if (wanted.terminal) FERRY_TRY(restore_terminal(external_fd->descriptor, *wanted.terminal));
    const auto first = tree_.opened_external_fds.lower_bound({wanted.number, 0});
    const bool is_first =
        (first == tree_.opened_external_fds.end() || first->first.first != wanted.number) &&
        (fcntl(external_fd->descriptor.get(), F_GETFL) & O_ACCMODE) == (flags_ & O_ACCMODE);
    Fd& opened = tree_.opened_external_fds[{wanted.number, flags_}];
    if (is_first) opened.reset(fcntl(external_fd->descriptor.get(), F_DUPFD_CLOEXEC, 0));
    if (!opened)
      opened = FERRY_TRY(open_file(path_to(external_fd->descriptor.get()), flags_ | O_NOCTTY));
    return Fd(fcntl(opened.get(), F_DUPFD_CLOEXEC, 0));
  }

  Result<Fd> open_target(const SharedDescriptor& shared) const {
    const auto holder = tree_.host_pids.find(shared.pid);
    if (holder == tree_.host_pids.end()) return fail("the image's descriptors are malformed");
    const Fd pidfd = FERRY_TRY(open_pidfd(holder->second));
    return borrow(pidfd.get(), shared.number);
  }

  Result<Fd> open_target(const OpenFile& file) const {
    return at_offset(FERRY_TRY(tree_.open_files.take({own_pid_, number_}, sources_.files)),
                     file.offset);
  }

  Result<Fd> open_target(const OpenDirectory& directory) const {
    Fd opened = FERRY_TRY(sources_.files.open_directory(directory.path, all_flags_));
    // If the first read on ext4 is at the end, a listing stays empty after rewinddir().
    if (dirent64 first{}; directory.offset != 0) getdents64(opened.get(), &first, sizeof first);
    return at_offset(std::move(opened), directory.offset);
  }

  Result<Fd> open_target(const OpenPath& named) const {
    Fd file(::open(seen_by(pid_, named.path).c_str(), all_flags_ | O_CLOEXEC));
    if (!file) return fail_errno("the destination cannot open {}", named.path);
    return at_offset(std::move(file), named.offset);
  }

  Result<Fd> open_target(const Section& claim) const {
    return sources_.files.open_claimed(claim, all_flags_);
  }
  static Result<Fd> open_target(const Duplicate&) { return fail("a duplicate cannot be opened"); }
  Result<Fd> open_target(const PipeEnd& end) { return tree_.pipes.open(end, flags_); }
  Result<Fd> open_target(const SocketEnd& end) { return tree_.sockets.open(end, tree_.all); }
  Result<Fd> open_target(const ListeningSocket& listener) { return tree_.sockets.open(listener); }
  Result<Fd> open_target(const EventTimer& timer) const {
    return make_event_source(timer, sources_.elapsed);
  }
  static Result<Fd> open_target(const auto& source) { return make_event_source(source); }

  int pid_;
  std::int32_t own_pid_;
  const DescriptorSources& sources_;
  TreeDescriptors& tree_;
  std::int32_t number_ = 0;
  int flags_ = 0;
  int all_flags_ = 0;
};

}  // namespace

Result<> restore_descriptors(Tracee& restore_target, std::int32_t own_pid,
                             const std::vector<Descriptor>& descriptors,
                             const DescriptorSources& sources, FdPasser& fd_passer) {
  Calls calls(restore_target);
  Opener opener(restore_target.pid(), own_pid, sources);
  for (const Descriptor& descriptor : descriptors) {
    if (const auto* duplicate = std::get_if<Duplicate>(&descriptor.target)) {
      fd_passer.duplicate(calls, duplicate->original, descriptor.number);
    } else if (const Fd opened = FERRY_TRY(opener.open(descriptor))) {
      fd_passer.renumber(calls, FERRY_TRY(fd_passer.pass(calls, opened.get())), descriptor.number);
    }
    calls.add(fmt::format("open descriptor {} (see ulimit -n)", descriptor.number), SYS_fcntl,
              descriptor.number, F_SETFD, (descriptor.flags & O_CLOEXEC) != 0 ? FD_CLOEXEC : 0);
    restore_settings(calls, descriptor);
  }
  fd_passer.finish(calls);
  for (const Descriptor& descriptor : descriptors) {
    if (const auto* epoll = std::get_if<Epoll>(&descriptor.target))
      restore_watches(calls, descriptor.number, *epoll);
  }
  FERRY_TRY(calls.run());
  return {};
}

}  // namespace ferry::image
