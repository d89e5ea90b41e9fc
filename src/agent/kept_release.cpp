#include "agent/kept_release.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "agent/contact.h"
#include "base/directories.h"
#include "base/fd.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/random.h"
#include "base/restart.h"
#include "protocol/release.h"

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

// Nine tenths of ferry's binaries are debugging information, which follows all that is loaded.
// Nothing if the file is not a binary.
std::optional<off_t> loaded_bytes_of(const Fd& file, Elf64_Ehdr& header) {
  if (pread(file.get(), &header, sizeof header, 0) != sizeof header ||
      std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0)
    return std::nullopt;
  off_t end = 0;
  for (std::size_t index = 0; index < header.e_phnum; ++index) {
    Elf64_Phdr segment{};
    const auto place = static_cast<off_t>(header.e_phoff + index * sizeof segment);
    if (pread(file.get(), &segment, sizeof segment, place) != sizeof segment) return std::nullopt;
    end = std::max(end, static_cast<off_t>(segment.p_offset + segment.p_filesz));
  }
  return end;
}

Result<> copy_program(const fs::path& from, const fs::path& to) {
  const Fd source = FERRY_TRY(open_file(from, O_RDONLY));
  const Fd copy = FERRY_TRY(open_file(to, O_WRONLY | O_CREAT | O_EXCL, S_IRWXU));
  Elf64_Ehdr header{};
  const std::optional<off_t> loaded = loaded_bytes_of(source, header);
  const off_t size = loaded.value_or(lseek(source.get(), 0, SEEK_END));
  off_t done = 0;
  if (loaded) {
    header.e_shoff = header.e_shnum = header.e_shstrndx = 0;
    FERRY_TRY(write_all(copy.get(), std::as_bytes(std::span(&header, 1))));
    done = sizeof header;
  }
  while (done < size) {
    if (sendfile(copy.get(), source.get(), &done, size - done) <= 0)
      return fail_errno("cannot write {}", to.native());
  }
  if (fsync(copy.get()) != 0) return fail_errno("cannot write {}", to.native());
  return {};
}

Result<> copy_installation(const fs::path& from, const fs::path& to) try {
  FERRY_TRY(make_private_directories(to / "bin"));
  FERRY_TRY(copy_program(own_executable(), to / "bin/ferry"));
  for (const auto& entry : fs::recursive_directory_iterator(from / "lib/ferry")) {
    const fs::path copy = to / entry.path().lexically_relative(from);
    FERRY_TRY(make_private_directories(copy.parent_path()));
    if (entry.is_symlink()) {
      fs::copy_symlink(entry, copy);
    } else if (entry.is_regular_file()) {
      FERRY_TRY(copy_program(entry, copy));
    }
  }
  if (is_installation_replaced()) return fail("{} has been upgraded", from.native());
  return {};
} catch (const fs::filesystem_error& error) {
  return fail("{}", error.what());
}

// Otherwise another user could choose what this one runs.
Result<> check_private(const fs::path& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return fail_errno("cannot find {}", path.native());
  if (status.st_uid == geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0) return {};
  return fail("{} is not this user's alone", path.native());
}

Result<> execute_kept(const std::string& release) {
  if (!release.starts_with("ferry-") || release.find('/') != release.npos)
    return fail("that is not the name of a release");
  const fs::path directory = kept_release_directory(release);
  const fs::path program = directory / "bin/ferry";
  for (const fs::path& path : {directory.parent_path(), directory, directory / "bin", program})
    FERRY_TRY(check_private(path));
  std::error_code unknown;
  if ((fs::status(ferry_home(), unknown).permissions() & fs::perms::others_write) !=
      fs::perms::none)
    return fail("anybody may write to {}", ferry_home());
  if (fs::equivalent(program, "/proc/self/exe", unknown))
    return fail("{} is of another release", program.native());
  execute(program, own_arguments(), own_environment());
  return fail_errno("cannot run {}", program.native());
}

}  // namespace

std::string kept_release_directory(const std::string& release) {
  return fmt::format("{}/releases/{}", ferry_home(), release);
}

// A build tree changes without getting a new release's name, so a copy of it would be outdated.
void keep_own_release() {
  std::ignore = keeper_program();
  const fs::path installation = fs::path(own_executable()).parent_path().parent_path();
  const std::string directory = kept_release_directory(protocol::release_name());
  std::error_code error;
  if (fs::exists(installation / "CMakeCache.txt", error) || fs::exists(directory, error)) return;
  const std::string draft = fmt::format("{}.{:x}", directory, random_number());
  Result<> kept = copy_installation(installation, draft);
  if (kept && rename(draft.c_str(), directory.c_str()) != 0 && !fs::exists(directory, error))
    kept = fail_errno("cannot write {}", directory);
  fs::remove_all(draft, error);
  if (!kept) log_warning("the job would not outlast an upgrade of ferry: {}", kept.error().message);
}

Result<> switch_to_release(const std::string& release) {
  if (release.empty() || release == protocol::release_name()) return {};
  return fail(
      "the job runs {}, this is {}, and {}; copy that release's directory in $FERRY_HOME/releases "
      "from another of the job's hosts, or install that release",
      release, protocol::release_name(), execute_kept(release).error().message);
}

}  // namespace ferry::agent
