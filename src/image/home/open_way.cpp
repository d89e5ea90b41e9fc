#include "image/home/open_way.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "image/files/file.h"
#include "image/local/paths.h"
#include "image/local/status.h"

namespace ferry::image::home {

OpenWay::OpenWay(int top, const std::string& path, int rights) {
  open_up(top, path, rights);
}

OpenWay::~OpenWay() {
  for (const auto& [place, mode] : opened_) chmod(path_to(place.get()).c_str(), mode);
}

void OpenWay::open_up(int top, const std::string& path, int rights) {
  const auto is_closed = [&] {
    return faccessat(top, path.c_str(), rights, AT_EACCESS | AT_SYMLINK_NOFOLLOW) != 0 &&
           errno == EACCES;
  };
  if (!is_closed()) return;
  if (path != ".") open_up(top, local::directory_of(path), X_OK);
  Fd place = local::open_below(top, path, O_PATH);
  const std::optional<local::Status> status = local::status_at(place.get(), "");
  if (!status || !is_closed()) return;
  const mode_t mode = status->mode & ALLPERMS;
  if (chmod(path_to(place.get()).c_str(),
            mode | (S_ISDIR(status->mode) ? S_IRWXU : S_IRUSR | S_IWUSR)) == 0)
    opened_.emplace_back(std::move(place), mode);
}

}  // namespace ferry::image::home
