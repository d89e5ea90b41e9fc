// The process's scratch folder travels whole: files, folders, links and named pipes.
#pragma once

#include "base/stream.h"

namespace ferry::image {

Result<> send_folder(Stream& stream, const std::string& folder);
Result<> receive_folder(Stream& stream, const std::string& folder);

}  // namespace ferry::image
