// Named pipes that only the rank's own processes hold, with what waits in them.
#include <fcntl.h>
#include <poll.h>

#include <map>
#include <mutex>

#include "image/arriving_rank.h"
#include "image/borrow.h"
#include "image/descriptors/pipes.h"
#include "image/descriptors/socket_state.h"
#include "image/files/names.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"
#include "image/proc.h"
#include "image/source/local_files.h"

namespace ferry::image {
namespace {

constexpr std::string_view part_name = "named-pipes";

struct NamedEnd {
  File file;
  PipeEnd end;
};

std::vector<int> descriptors_for(int pid, const File& pipe) {
  std::vector<int> numbers = list_proc(pid, "fd").value_or(std::vector<int>());
  std::erase_if(numbers, [&](int number) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    return read_link(link) != pipe.path || inode_at(link) != Inode{pipe.device, pipe.stamp.inode};
  });
  return numbers;
}

// As the mode of a link in /proc has them.
mode_t ends_held_by(int pid, const File& pipe) {
  mode_t ends = 0;
  for (const int number : descriptors_for(pid, pipe)) {
    struct stat status{};
    if (lstat(proc_path(pid, fmt::format("fd/{}", number)).c_str(), &status) == 0)
      ends |= status.st_mode & (S_IRUSR | S_IWUSR);
  }
  return ends;
}

// The kernel counts a write only when it returns, so a full pipe counts too.
bool writes(int pid, const File& pipe) {
  if (leading_number(value_after(read_proc(pid, "io").value_or(""), "wchar")) > 0) return true;
  const Result<Fd> pidfd = open_pidfd(pid);
  return pidfd && std::ranges::any_of(descriptors_for(pid, pipe), [&](int number) {
           const Result<Fd> end = borrow(pidfd->get(), number);
           pollfd room{end ? end->get() : -1, POLLOUT};
           return end && poll(&room, 1, 0) == 0;
         });
}

class NamedPipesSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection& found, const TreeMember&,
                                 const FdInfo& seen) override {
    if (!S_ISFIFO(seen.status.st_mode) || !seen.name.starts_with('/') || (seen.flags & O_PATH) != 0)
      return {};
    const File pipe = file_from(seen.name, seen.status);
    if (is_unlinked(pipe.path) && seen.status.st_nlink != 0) return {};
    if (!has_both_ends(pipe)) return {};
    if (found.purpose != Purpose::glance) {
      for (const int other : found.host->possible_holders(pipe.path)) {
        if (pid_namespace_of(other) != pid_namespace_of(seen.pid) && ends_held_by(other, pipe) != 0)
          return fail("it has the named pipe {} open, as has process {} here", pipe.path, other);
      }
    }
    return Claim::take(encode(NamedEnd{pipe, FERRY_TRY(read_pipe_end(seen, found.is_frozen()))}));
  }

  // The paths of those whose names travel.
  Result<Bytes> save(Streams, TreeImage&) override {
    std::vector<std::string> paths;
    for (const Descriptor& descriptor : all_descriptors(*rank().image)) {
      const auto* claim = std::get_if<Section>(&descriptor.target);
      if (claim == nullptr || claim->part != part_name) continue;
      const std::string path = FERRY_TRY(decode<NamedEnd>(claim->bytes)).file.path;
      if (is_within(path, scratch_mount) ||
          (rank().local_files && rank().local_files->carries(path)))
        paths.push_back(path);
    }
    return encode(paths);
  }

 private:
  // A reader that is its own only writer waits for somebody else to open the name. So does one
  // whose writer is a helper that never writes, if an outsider can name the pipe.
  bool has_both_ends(const File& pipe) const {
    const bool is_private = is_within(pipe.path, scratch_mount) || rank().process.store;
    bool has_reader = false;
    bool has_writer = false;
    for (const int pid : rank().host_pids()) {
      const mode_t ends = ends_held_by(pid, pipe);
      has_reader |= (ends & S_IRUSR) != 0;
      has_writer |=
          is_unlinked(pipe.path)
              ? (ends & S_IWUSR) != 0
              : ends == S_IWUSR && (is_private || pid == rank().main_pid || writes(pid, pipe));
    }
    return has_reader && has_writer;
  }
};

class NamedPipesDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    carried_ = FERRY_TRY(decode<std::vector<std::string>>(section));
    return {};
  }

  // It is not empty if an earlier descriptor has filled it, or if it is the frozen rank's very
  // pipe.
  Result<Fd> open(ByteView state, int flags) override {
    const auto [file, end] = FERRY_TRY(decode<NamedEnd>(state));
    Fd& both = pipes_[{file.device, file.stamp.inode}];
    if (!both) both = FERRY_TRY(is_unlinked(file.path) ? make_nameless() : open_named(file));
    if (fcntl(both.get(), F_SETPIPE_SZ, end.capacity) < 0)
      return fail_errno("cannot make the named pipe {} hold {} bytes", file.path, end.capacity);
    if (unread_bytes(both.get()) == 0 &&
        write(both.get(), end.unread.data(), end.unread.size()) != std::ssize(end.unread))
      return fail("cannot fill the named pipe {}", file.path);
    return open_file(path_to(both.get()), flags & ~O_NOFOLLOW);
  }

  // The host closes its copies, or no reader would ever see the end.
  Result<> verify() override {
    pipes_.clear();
    return {};
  }

 private:
  static Result<Fd> open_both_ends(const Fd& pipe) {
    return open_file(path_to(pipe.get()), O_RDWR | O_NONBLOCK);
  }

  static Result<Fd> make_nameless() { return open_both_ends(FERRY_TRY(make_pipe()).read_end); }

  // On a file server, one name stands for a pipe on each host.
  Result<Fd> open_named(const File& file) const {
    const FileList& list = rank().image.files;
    DirectoryTree tree(rank().process->kept->pid(), list.owners);
    const Result<DirectoryEntry> here = tree.open(parent_of(file.path)).and_then([&](auto parent) {
      return open_entry(*parent, last_name_of(file.path));
    });
    if (!here || !S_ISFIFO(here->status.st_mode) ||
        (std::ranges::count(carried_, file.path) == 0 &&
         !is_same_file(file, list.boot_id, here->descriptor.get(), here->status)))
      return fail("it has the named pipe {} open, which the destination lacks", file.path);
    if (list.boot_id == boot_id() && inode_of(here->status) == Inode{file.device, file.stamp.inode})
      return open_both_ends(here->descriptor);
    static std::mutex mutex;  // so that the next rank to arrive finds this one's descriptor
    const std::scoped_lock lock(mutex);
    if (std::ranges::count(carried_, file.path) == 0) {
      for (const int other : HostSurvey().possible_holders(file.path)) {
        if (ends_held_by(other, file_from(file.path, here->status)) != 0)
          return fail("process {} at the destination has the named pipe {} open", other, file.path);
      }
    }
    return open_both_ends(here->descriptor);
  }

  std::vector<std::string> carried_;
  std::map<Inode, Fd> pipes_;  // by their inodes at the source
};

}  // namespace

StatePart named_pipes_part() {
  return make_part<NamedPipesSource, NamedPipesDestination>(part_name);
}

}  // namespace ferry::image
