#include "image/home/open_way.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "image/files/file.h"
#include "image/local/paths.h"
#include "image/local/status.h"

namespace ferry::image::home {

OpenWay::OpenWay(const std::string& root, const std::string& directory, int rights) {
  open_up(root, directory, rights);
}

OpenWay::~OpenWay() {
  for (const auto& [place, mode] : opened_) chmod(path_to(place.get()).c_str(), mode);
}

void OpenWay::open_up(const std::string& root, const std::string& directory, int rights) {
  const std::string path = local::joined(root, directory);
  const auto is_closed = [&] {
    return faccessat(AT_FDCWD, path.c_str(), rights, AT_EACCESS) != 0 && errno == EACCES;
  };
  if (!is_closed()) return;
  if (directory != ".") open_up(root, local::directory_of(directory), X_OK);
  Fd place(open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  const std::optional<local::Status> status = local::status_at(place.get(), "");
  if (!status || !is_closed()) return;
  const mode_t mode = status->mode & ALLPERMS;
  if (chmod(path_to(place.get()).c_str(), mode | S_IRWXU) == 0)
    opened_.emplace_back(std::move(place), mode);
}

}  // namespace ferry::image::home
