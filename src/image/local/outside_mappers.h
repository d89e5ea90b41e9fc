// A process that stays on the node can go on storing in a file that it has mapped, and a rank that
// opens the file again after its move would read its own copy.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/loss.h"
#include "image/files/file_id.h"

namespace ferry::image::local {

// Fails if one of the user's processes that belongs to no rank may store in such a file.
// `find` gives the id of the job's file at a path, if there is one.
using FindJobsFile = std::function<std::optional<FileId>(const std::string& path)>;
Result<> check_no_outside_mapper(const FindJobsFile& find, const AcceptedLosses& accepted);

}  // namespace ferry::image::local
