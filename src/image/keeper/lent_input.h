// What a moved rank may not, or cannot, do to its host's input itself; see local/loans.h.
#pragma once

#include <string>

#include "base/fd.h"

namespace ferry::image::keeper {

// In these two, `request` is the target of a loan's note, a slash, and a name in the rank's
// `directory`. `flags` are those of unlinkat(). False if the rank is to make the call itself.
Result<bool> remove_input(int directory, const std::string& request, int flags);
// Gives that file's path in the form of a note, or nothing if it is not in the input.
std::string locate_input(int directory, const std::string& request);

// `request` is such a path, a slash, and the new name in `directory`, which must be in the copy.
Result<> link_input(int directory, const std::string& request);

}  // namespace ferry::image::keeper
