// A name is noted before the call that makes it, since a move may come between the two. But a note
// of a name that is somebody else's would carry that file off. So these tell beforehand which calls
// must fail because the name is taken. Like notes.h, they leave errno alone.
#pragma once

#include <sys/stat.h>

namespace ferry::image {

// The type of what has that name, such as S_IFDIR, or zero.
mode_t type_at(int directory, const char* name);

// `flags` are those of renameat2.
bool rename_must_fail(int old_directory, const char* old_name, int directory, const char* name,
                      unsigned flags);

// Replaces the last six letters, as mkdtemp does. The first time they must be XXXXXX, or it fails
// with EINVAL.
bool choose_temporary_name(char* pattern, bool is_first);

}  // namespace ferry::image
