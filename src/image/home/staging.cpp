#include "image/home/staging.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/random.h"
#include "image/local/guarded.h"
#include "image/local/left_stores.h"
#include "image/local/status.h"
#include "image/local/store.h"

namespace ferry::image::home {

// It has the name and the lock of a store, and no record. So no walk enters it, and what a loss of
// power leaves is cleared like the remains of a move.
Result<Staging> Staging::open(const std::string& root) {
  local::remove_unfinished_stores(root);
  Staging staging(fmt::format("{}/{}return-{:016x}", root, local::store_prefix, random_number()));
  if (const Result<Fd> made = local::make_guarded_directory(staging.directory_); !made) {
    errno = made.error().error_number;
    return errno == 0 ? tl::unexpected(made.error())
                      : fail_errno("cannot make a directory in {}", root);
  }
  staging.lock_ = FERRY_TRY(local::open_guarded(staging.directory_ + "/lock", O_RDWR | O_CREAT));
  if (flock(staging.lock_.get(), LOCK_EX) != 0)
    return fail_errno("cannot prepare {}", staging.directory_);
  FERRY_TRY(local::make_guarded_directory(staging.files()));
  return staging;
}

bool Staging::is_intact() const {
  return local::status_at(AT_FDCWD, directory_ + "/lock").has_value();
}

void Staging::remove() {
  if (!directory_.empty()) std::ignore = local::remove_stored_root({std::exchange(directory_, "")});
}

}  // namespace ferry::image::home
