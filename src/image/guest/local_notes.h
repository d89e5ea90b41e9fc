// The part of notes.h that concerns files and directories on the host's own disks.
#pragma once

namespace ferry::image {

// After an open by `name`, which may be null. It leaves a note if no walk could find that file, or
// if a symbolic link has led to it.
void note_way_to(int descriptor, const char* name, bool is_users);

// Before a change of the working directory to `name`, likewise for a symbolic link.
void note_way_into(const char* name);

// After an ordinary user's open for writing.
void note_written_mount(int descriptor);

}  // namespace ferry::image
