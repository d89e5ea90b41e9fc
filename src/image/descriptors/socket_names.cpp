#include "image/descriptors/socket_names.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "base/random.h"
#include "base/text.h"
#include "image/local/status.h"
#include "image/local/store_name.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

std::string tmpdir_of(int pid) {
  constexpr std::string_view prefix = "TMPDIR=";
  const std::string environment = read_proc(pid, "environ").value_or("");
  for (const std::string_view entry : split(environment, std::string(1, '\0'))) {
    if (entry.starts_with(prefix)) return std::string(entry.substr(prefix.size()));
  }
  return "/tmp";
}

// An ordinary user may change its root only in the rank's user namespace, and only a process with
// one thread can enter that. If it hangs in a file system, it must not keep the host's sockets.
void bind_below(const fs::path& root, int user_namespace, int socket, const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path, sizeof address.sun_path);
  const pid_t child = _Fork();
  if (child == 0) {
    setns(user_namespace, CLONE_NEWUSER);  // root is in it already
    dup2(socket, STDIN_FILENO);
    closefrom(STDIN_FILENO + 1);
    if (chdir(root.c_str()) != 0 || chroot(".") != 0) _exit(1);
    _exit(bind(STDIN_FILENO, reinterpret_cast<sockaddr*>(&address), sizeof address));
  }
  if (child < 0) return;
  const WatchedThread watched(child);
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace

std::string temporary_directory_above(int pid, const std::string& path, Duration rank_started) {
  if (!path.starts_with('/') || path.find("/../") != path.npos) return {};
  const auto status_of = [pid](const fs::path& directory) {
    return local::status_at(AT_FDCWD, seen_by(pid, (directory / ".").native()))
        .value_or(local::Status());
  };
  const std::string temporary = tmpdir_of(pid);
  fs::path directory = fs::path(path).parent_path();
  if (temporary.starts_with('/') && status_of(directory).id == status_of(temporary).id)
    return directory;
  for (; directory.has_relative_path(); directory = directory.parent_path()) {
    const local::Status own = status_of(directory);
    if (own.owner != geteuid() || own.times.born < rank_started) return {};
    const local::Status parent = status_of(directory.parent_path());
    if ((own.mode & ACCESSPERMS) == S_IRWXU &&
        ((parent.mode & S_ISVTX) != 0 ||
         (temporary.starts_with('/') && parent.id == status_of(temporary).id)))
      return directory.parent_path();
  }
  return {};
}

// The ranks' listings leave out a name like a store's.
Result<std::string> bind_aside(int socket, int pid, const std::string& name,
                               const std::string& directory) {
  std::string aside =
      fmt::format("{}/{}{:016x}-socket", directory, local::store_prefix, random_number());
  const fs::path root = seen_by(pid, aside + "-root");
  const fs::path bound = root.native() + name;
  const Fd user_namespace = FERRY_TRY(open_file(proc_path(pid, "ns/user"), O_RDONLY));
  std::error_code failure;
  fs::create_directories(bound.parent_path(), failure);
  if (!failure) {
    bind_below(root, user_namespace.get(), socket, name);
    fs::rename(bound, seen_by(pid, aside), failure);
  }
  std::error_code ignored;
  fs::remove_all(root, ignored);
  if (failure) return fail("cannot make its socket {} again: {}", name, failure.message());
  return aside;
}

Result<> SocketNames::add(int pid, const std::string& path, const std::string& aside) {
  const fs::path directory = fs::path(aside).parent_path();
  const std::string name = fs::path(aside).filename();
  Fd opened = FERRY_TRY(open_file(seen_by(pid, directory.native()), O_PATH | O_DIRECTORY));
  shared_.push_back({path, aside, std::move(opened), fs::path(path).lexically_relative(directory),
                     name, name + "-old"});
  return {};
}

std::string SocketNames::present_path_of(const std::string& path) const {
  const auto found = std::ranges::find(shared_, path, &Name::path);
  return found != shared_.end() ? found->aside : path;
}

// NFS cannot exchange two names.
Result<> SocketNames::publish() {
  for (const Name& each : shared_) {
    const int at = each.directory.get();
    if (linkat(at, each.own.c_str(), at, each.old_socket.c_str(), 0) != 0 ||
        renameat(at, each.new_socket.c_str(), at, each.own.c_str()) != 0)
      return fail_errno("cannot replace its socket {}", each.path);
  }
  return {};
}

void SocketNames::keep() const {
  for (const Name& each : shared_) unlinkat(each.directory.get(), each.old_socket.c_str(), 0);
}

// The rank runs on at its source, and may have removed the name meanwhile.
void SocketNames::discard() const {
  for (const Name& each : shared_) {
    const int at = each.directory.get();
    if (unlinkat(at, each.new_socket.c_str(), 0) != 0 && local::status_at(at, each.own))
      renameat(at, each.old_socket.c_str(), at, each.own.c_str());
  }
  keep();
}

}  // namespace ferry::image
