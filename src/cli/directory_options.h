// --local-dir and --same-everywhere, which `ferry run`, `drain` and `move` share.
#pragma once

#include "base/declared_directories.h"
#include "base/result.h"
#include "cli/command_line.h"

namespace ferry::cli {

void declare_directory_options(Syntax& syntax, DeclaredDirectories& given);

// With absolute paths. They need not exist on this host.
Result<DeclaredDirectories> checked_directories(DeclaredDirectories given);

}  // namespace ferry::cli
