// Fits the link's libfabric into a rank that must stay able to move. Only the imports of that copy
// and of its providers change. The program's calls, and those of its own libfabric, do not.
#pragma once

#include "base/loaded_objects.h"
#include "link/fabric/settings.h"

namespace ferry::link::fabric {

// As dlopen(). All that it loads becomes anonymous memory, so that a destination need not have the
// files. The libraries that `path` needs stay loaded for good, without their signal handlers.
void* load_movable(const char* path, int mode);

Object object_of(void* library);

// `copy` is a handle of the link's libfabric, which has not been called yet.
void redirect_imports(void* copy, const Settings& settings);

}  // namespace ferry::link::fabric
