// The namespaces that keep a process's pid, clocks, host name and TMPDIR the same on every host.
#pragma once

#include "base/fd.h"
#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// Makes the folder that the scratch folder is mounted on. While the result is open, cleaners of
// /tmp leave it alone.
Result<Fd> claim_mount_point(const std::string& path);

// The caller's next child is the init of new namespaces.
Result<> make_namespaces(const Identity& identity);

// In that child.
Result<> furnish_namespaces(const Identity& identity, const std::string& scratch_folder);

}  // namespace ferry::image::keeper
