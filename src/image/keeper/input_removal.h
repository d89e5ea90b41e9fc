// Removes input from a moved group's sight, and keeps it for its host; see local/loans.h.
#pragma once

#include <string>

#include "base/fd.h"

namespace ferry::image::keeper {

// `request` is the target of a loan's note, a slash, and a name in the rank's `directory`. `flags`
// are those of unlinkat(). False if the rank is to make the call itself.
Result<bool> remove_input(int directory, const std::string& request, int flags);

// A hard link that a rank has made has its file's time of birth, but is no name of the host's.
bool note_own_link(int directory, const std::string& request);
bool is_own_link(int directory, const std::string& request);

}  // namespace ferry::image::keeper
