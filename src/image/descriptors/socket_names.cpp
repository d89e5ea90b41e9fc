#include "image/descriptors/socket_names.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/random.h"
#include "image/local/status.h"
#include "image/proc.h"

namespace ferry::image {

bool is_in_own_temporary_directory(int pid, const std::string& path, Duration rank_started) {
  if (!path.starts_with('/') || path.find("/../") != path.npos) return false;
  const auto status_of = [pid](const std::filesystem::path& directory) {
    return local::status_at(AT_FDCWD, seen_by(pid, (directory / ".").native()))
        .value_or(local::Status());
  };
  const char* const temporary = std::getenv("TMPDIR");
  std::filesystem::path directory = std::filesystem::path(path).parent_path();
  for (; directory.has_relative_path(); directory = directory.parent_path()) {
    const local::Status own = status_of(directory);
    if (own.owner != geteuid() || own.times.born < rank_started) return false;
    const local::Status parent = status_of(directory.parent_path());
    if ((own.mode & ACCESSPERMS) == S_IRWXU &&
        ((parent.mode & S_ISVTX) != 0 ||
         (temporary != nullptr && parent.id == status_of(temporary).id)))
      return true;
  }
  return false;
}

Result<> SocketNames::Name::exchange() {
  if (renameat2(directory.get(), name.c_str(), directory.get(), aside.c_str(), RENAME_EXCHANGE) !=
      0)
    return fail_errno("cannot replace its socket {}", name);
  leads_to_new = !leads_to_new;
  return {};
}

Result<> SocketNames::bind(int pid, const std::string& path,
                           const std::function<Result<>()>& bind) {
  const std::filesystem::path seen = seen_by(pid, path);
  Name each{FERRY_TRY(open_file(seen.parent_path(), O_PATH | O_DIRECTORY)), seen.filename(),
            fmt::format(".ferry-{:x}", random_number())};
  const int directory = each.directory.get();
  if (renameat(directory, each.name.c_str(), directory, each.aside.c_str()) != 0)
    return errno == ENOENT ? bind() : fail_errno("cannot replace its socket {}", path);
  Result<> outcome = bind().and_then([&] { return each.exchange(); });
  if (outcome) {
    shared_.push_back(std::move(each));
  } else {
    renameat(directory, each.aside.c_str(), directory, each.name.c_str());
  }
  return outcome;
}

Result<> SocketNames::publish() {
  for (Name& each : shared_) FERRY_TRY(each.exchange());
  return {};
}

void SocketNames::keep() const {
  for (const Name& each : shared_) unlinkat(each.directory.get(), each.aside.c_str(), 0);
}

void SocketNames::discard() {
  for (Name& each : shared_) {
    if (!each.leads_to_new || each.exchange())
      unlinkat(each.directory.get(), each.aside.c_str(), 0);
  }
}

}  // namespace ferry::image
