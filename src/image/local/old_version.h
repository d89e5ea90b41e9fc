// A synced copy of a file that must be written in place, since ranks know its inode. The copy has
// the file's name meanwhile, so that this has a whole version after any loss of power.
#pragma once

#include "image/local/status.h"

namespace ferry::image::local {

class OldVersion {
 public:
  // `file` has `status` and `path`, and is open for reading. The copy takes that name at once.
  // There is none on a tmpfs, in a directory that the user may not write, or if it would take over
  // half of the room that is left once the file has `new_size`.
  static Result<OldVersion> put_in_place_of(int file, const Status& status, const std::string& path,
                                            std::uint64_t new_size);
  OldVersion() = default;
  OldVersion(OldVersion&&) = default;
  OldVersion& operator=(OldVersion&&) = delete;
  ~OldVersion();  // removes whichever of the two lacks the name

  // Syncs the file, and gives it its name back.
  Result<> give_way_to(int file);

  // After that, for a change that is called off.
  Result<> take_name_again();

 private:
  Result<> exchange();

  Fd directory_;  // empty if there is no copy
  std::string path_;
  std::string hidden_name_;
};

}  // namespace ferry::image::local
