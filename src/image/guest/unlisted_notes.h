// The part of notes.h that concerns local directories which the user may enter and not list.
#pragma once

namespace ferry::image {

// After an open for writing. It leaves a note if no walk could find that file.
void note_if_unlisted(int descriptor);

}  // namespace ferry::image
