#include "image/home/apply.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <ranges>

#include "base/hang_watch.h"
#include "base/kernel_time.h"
#include "base/random.h"
#include "image/files/metadata.h"
#include "image/files/sync.h"
#include "image/home/open_way.h"
#include "image/local/changes.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"
#include "image/local/status.h"
#include "image/local/store.h"

namespace ferry::image::home {
namespace {

namespace fs = std::filesystem;
using Kind = Step::Kind;
using local::has_writer;

constexpr std::size_t rewrite_block_bytes = 8 * mebibyte;

Result<std::optional<FileState>> look(const std::string& path) {
  FERRY_TRY(check_not_abandoned());
  Result<std::optional<FileState>> state = local::read_state(path);
  struct stat status{};
  if (state || state.error().error_number != EACCES || lstat(path.c_str(), &status) != 0)
    return state;
  // A file that may not be read, such as another user's, equals no other.
  return FileState{.mode = status.st_mode, .owner = status.st_uid, .size = UINT64_MAX};
}

Result<std::vector<std::string>> list(const std::string& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory, error))
    names.push_back(entry.path().filename());
  if (error) return fail("cannot list {}: {}", directory, error.message());
  return names;
}

Result<> rewrite(const std::string& source, const std::string& target) {
  const Fd from = FERRY_TRY(open_file(source, O_RDONLY | O_NOFOLLOW));
  const Fd to = FERRY_TRY(open_file(target, O_WRONLY | O_NOFOLLOW));
  ssize_t count = 0;
  while ((count = sendfile(to.get(), from.get(), nullptr, rewrite_block_bytes)) > 0)
    FERRY_TRY(check_not_abandoned());
  struct stat status{};
  if (count < 0 || fstat(from.get(), &status) != 0 || ftruncate(to.get(), status.st_size) != 0 ||
      fchmod(to.get(), status.st_mode & ALLPERMS) != 0 ||
      futimens(to.get(), std::array{status.st_atim, status.st_mtim}.data()) != 0)
    return fail_errno("cannot write {}", target);
  return {};
}

class Applier {
 public:
  Applier(std::string root, std::string files, const Staging& staging)
      : root_(std::move(root)), files_(std::move(files)), staging_(staging) {}

  Result<> take(const Step& step) {
    FERRY_TRY(check_not_abandoned());
    const OpenWay way(root_, local::directory_of(step.path), W_OK | X_OK);
    switch (step.kind) {
      case Kind::remove:
        return remove(step);
      case Kind::put:
        return put(step);
      case Kind::rename:
        return move(step);
      case Kind::make_directory:
        if (mkdir(real(step.path).c_str(), step.mode ? S_IRWXU : ACCESSPERMS) != 0)
          return failure("make", step.path);
        break;
      case Kind::adjust:
        break;
    }
    Step& last = last_.try_emplace(step.path, step).first->second;
    if (step.mode) last.mode = step.mode;
    if (step.modified) last.modified = step.modified;
    // At once, since a later plan takes a directory that exists as it is.
    return step.source.empty() ? Result<>() : copy_attributes(step);
  }

  // Modes and times come last, and deepest first, since a directory's may bar the other steps.
  Result<> finish() {
    Result<> outcome;
    for (const auto& [path, step] : last_ | std::views::reverse) {
      if (const Result<> set = set_properties(step); !set) outcome = set;
    }
    return outcome;
  }

 private:
  std::string real(const std::string& path) const { return root_ + "/" + path; }

  tl::unexpected<Error> failure(const char* verb, const std::string& path) const {
    const bool has_changed = errno == EEXIST || errno == ENOTEMPTY || errno == ENOENT;
    auto error = fail_errno("cannot {} {}", verb, real(path));
    error.value().transient = has_changed;
    return error;
  }

  // The time of change does not count, since a step on another hard link alters it.
  Result<> check_as_seen(const std::string& path, const FileState& seen) const {
    struct stat status{};
    const bool is_same = lstat(real(path).c_str(), &status) == 0 && status.st_ino == seen.inode &&
                         (S_ISDIR(seen.mode) || rewritten_.contains(seen.inode) ||
                          (std::cmp_equal(status.st_size, seen.size) &&
                           to_duration(status.st_mtim) == seen.modified));
    if (is_same) return {};
    return fail_transient("{} keeps changing", real(path));
  }

  Result<> remove(const Step& step) {
    FERRY_TRY(check_as_seen(step.path, *step.seen));
    const int flags = S_ISDIR(step.seen->mode) ? AT_REMOVEDIR : 0;
    if (unlinkat(AT_FDCWD, real(step.path).c_str(), flags) != 0)
      return failure("remove", step.path);
    last_.erase(step.path);
    return {};
  }

  // A rename loses nothing, so the file may have changed since the plan, as a log does.
  Result<> move(const Step& step) {
    const OpenWay way(root_, local::directory_of(step.source), W_OK | X_OK);
    if (local::status_at(AT_FDCWD, real(step.path)))
      return fail_transient("{} keeps changing", real(step.path));
    if (rename(real(step.source).c_str(), real(step.path).c_str()) == 0) return {};
    return failure("rename", step.source);
  }

  // By links, so that a store which is the source stays whole until all is durable.
  Result<> put(const Step& step) {
    const std::string source = files_ + "/" + step.source;
    const std::string target = real(step.path);
    if (!step.seen) {
      if (link(source.c_str(), target.c_str()) == 0) return {};
      return failure("make", step.path);
    }
    FERRY_TRY(check_as_seen(step.path, *step.seen));
    // After a rename, the output of `ferry run >log` and of its script would go to no name.
    if (S_ISREG(step.seen->mode) && fs::is_regular_file(fs::symlink_status(source)) &&
        has_writer(target)) {
      rewritten_.insert(step.seen->inode);
      return rewrite(source, target);
    }
    const std::string spare = staging_.spare_name();
    unlink(spare.c_str());  // a rename onto another link of the same file leaves it
    if (link(source.c_str(), spare.c_str()) == 0 && rename(spare.c_str(), target.c_str()) == 0)
      return {};
    return failure("replace", step.path);
  }

  // What this node does not allow, such as a group that the user is not in, is left out.
  Result<> copy_attributes(const Step& step) const {
    const std::string source = files_ + "/" + step.source;
    struct stat status{};
    if (lstat(source.c_str(), &status) != 0) return fail_errno("cannot read {}", source);
    Metadata metadata = FERRY_TRY(read_metadata(source, status));
    metadata.mode |= S_IRWXU;
    // Attributes need the right to write. set_properties() takes it away again.
    std::ignore = chmod(real(step.path).c_str(), S_IRWXU | (status.st_mode & ALLPERMS));
    const AcceptedLosses none;
    std::set<std::string> warnings;
    return apply_metadata({real(step.path), real(step.path)}, metadata, {none, warnings});
  }

  Result<> set_properties(const Step& step) const {
    const OpenWay way(root_, local::directory_of(step.path), X_OK);
    const std::string path = real(step.path);
    if (step.mode && !S_ISLNK(*step.mode) && chmod(path.c_str(), *step.mode & ALLPERMS) != 0)
      return failure("set the mode of", step.path);
    if (!step.modified) return {};
    const std::array times{timespec{.tv_nsec = UTIME_OMIT}, to_timespec(*step.modified)};
    if (utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) == 0) return {};
    return failure("set the time of", step.path);
  }

  std::string root_;
  std::string files_;
  const Staging& staging_;
  std::map<std::string, Step> last_;
  std::set<std::uint64_t> rewritten_;  // inodes
};

// The last look before the only other copy goes. A directory may be closed to its owner by now.
bool has_all_names(const Plan& plan, const std::string& root) {
  return std::ranges::all_of(plan.steps, [&](const Step& step) {
    return step.kind != Kind::put || local::status_at(AT_FDCWD, root + "/" + step.path) ||
           errno == EACCES;
  });
}

// The first call tells a slow disk from one that hangs, but leaves write errors for others to find.
Result<> sync_file_system(const std::string& path) {
  const Fd directory = FERRY_TRY(open_file(path, O_RDONLY | O_DIRECTORY));
  FERRY_TRY(sync_mount_points({path}));
  if (syncfs(directory.get()) != 0) return fail_errno("cannot sync {}", path);
  return {};
}

}  // namespace

RealFiles real_files_in(const std::string& root) {
  const auto reaching = [root](auto call) {
    return [root, call](const std::string& path) {
      const OpenWay way(root, local::directory_of(path), X_OK);
      return call(root + "/" + path);
    };
  };
  return {reaching(look),
          [root](const std::string& path) {
            const OpenWay way(root, path, R_OK);
            return list(root + "/" + path);
          },
          reaching(
              [](const std::string& path) { return local::status_at(AT_FDCWD, path).has_value(); }),
          reaching(has_writer), geteuid()};
}

// It has the name and the lock of a store, and no record. So no walk enters it, and what a loss of
// power leaves is cleared like the remains of a move.
Result<Staging> Staging::open(const std::string& root) {
  std::error_code shows_below;
  fs::create_directories(root, shows_below);
  local::remove_unfinished_stores(root);
  Staging staging(fmt::format("{}/{}return-{:016x}", root, local::store_prefix, random_number()));
  if (mkdir(staging.directory_.c_str(), S_IRWXU) != 0)
    return fail_errno("cannot make a directory in {}", root);
  staging.lock_ = FERRY_TRY(open_file(staging.directory_ + "/lock", O_RDWR | O_CREAT));
  if (flock(staging.lock_.get(), LOCK_EX) != 0 || mkdir(staging.files().c_str(), S_IRWXU) != 0)
    return fail_errno("cannot prepare {}", staging.directory_);
  return staging;
}

bool Staging::is_intact() const {
  return local::status_at(AT_FDCWD, directory_ + "/lock").has_value();
}

void Staging::remove() {
  if (!directory_.empty()) std::ignore = local::remove_stored_root({std::exchange(directory_, "")});
}

Result<Applied> apply(const Plan& plan, const std::string& root, const std::string& files,
                      Staging staging, const std::function<void()>& after_step) {
  if (!plan.needed_files().empty()) FERRY_TRY(sync_file_system(root));
  Applier applier(root, files, staging);
  Result<> outcome;
  for (auto step = plan.steps.begin(); outcome && step != plan.steps.end(); ++step) {
    outcome = applier.take(*step);
    after_step();
  }
  const Result<> finished = applier.finish();
  if (!staging.is_intact()) return Applied::wiped_meanwhile;
  FERRY_TRY(std::move(outcome));
  FERRY_TRY(Result<>(finished));
  staging.remove();
  FERRY_TRY(sync_file_system(root));
  return has_all_names(plan, root) ? Applied::whole : Applied::wiped_meanwhile;
}

}  // namespace ferry::image::home
