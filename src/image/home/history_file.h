// A History on a disk. The copies of parted ranks may come home days apart, to different agents.
#pragma once

#include "image/home/plan.h"

namespace ferry::image::home {

// `prefix` has the directory and the start of the name.
std::string history_path(const std::string& prefix, const std::string& first_node,
                         const std::string& root);

// Neither waits long for a disk that hangs, and neither fails. Without its history, a later copy
// keeps both versions of what differs.
History load_history(const std::string& path);
// One that is needed at once gets its name before it is synced, so a swamped disk cannot delay
// that.
enum class Needed : bool { after_failure, at_once };
void save_history(const std::string& path, const History& history,
                  Needed needed = Needed::after_failure);

}  // namespace ferry::image::home
