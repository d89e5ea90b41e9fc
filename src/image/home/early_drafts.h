// Gives staged early copies their names on the first node; see early_copies.h. All these calls
// block.
#pragma once

#include "image/home/early_root.h"

namespace ferry::image::home {

struct EarlyDraft {
  const OfferedFile* file = nullptr;
  Answer* answer = nullptr;
  Fd contents;                    // of a regular file, which has no name yet
  FileState next;                 // for the list
  std::optional<FileState> here;  // what has the name
  bool is_extension = false;      // of that
};

// Rights that the copy cannot get here wait for the return, and so does the file.
Result<> give_offered_properties(int descriptor, const OfferedFile& file);

// A batch gets its names in the order of the calls, within a moment.
class EarlyDrafts {
 public:
  EarlyDrafts(EarlyRoot& root, const std::function<void(std::string_view)>& at_point)
      : root_(root), at_point_(at_point) {}

  // What appears at once: a file, or a new directory and then all that is in it.
  // A directory that `replaces` another comes just after that one's copies have been withdrawn.
  Result<> begin_unit(bool replaces);
  Result<> add(EarlyDraft draft);
  void drop_unit();

  Result<> publish();

 private:
  struct Unit {
    bool replaces = false;
    std::vector<EarlyDraft> drafts;
    std::size_t gathered = 0;  // so many of them are in the hidden directory
  };

  std::size_t count_drafts() const;
  Result<> publish_before(std::size_t end);
  Result<> gather(Unit& unit) const;
  Result<> name_directory(Unit& unit, int parent) const;
  Result<> name_file(const EarlyDraft& draft, int directory) const;
  Result<> extend(const EarlyDraft& draft) const;
  void remove_hidden(const Unit& unit) const;

  EarlyRoot& root_;
  const std::function<void(std::string_view)>& at_point_;
  std::vector<Unit> units_;
};

}  // namespace ferry::image::home
