// What a job leaves in $FERRY_HOME for the later jobs of its allocation. A note expires with the
// commands' logs.
#pragma once

#include <string>

#include "base/fd.h"
#include "base/result.h"

namespace ferry::cli {

std::string path_of_allocation_note(const std::string& allocation, const std::string& subject);

Result<> write_allocation_note(const std::string& allocation, const std::string& subject,
                               const std::string& text);
Result<> append_allocation_note(const std::string& allocation, const std::string& subject,
                                const std::string& lines);

// Empty if there is none. Only the first tells that from one that cannot be read.
Result<std::string> read_allocation_record(const std::string& allocation,
                                           const std::string& subject);
std::string read_allocation_note(const std::string& allocation, const std::string& subject);

// For locks.
Result<Fd> open_allocation_note(const std::string& allocation, const std::string& subject);

}  // namespace ferry::cli
