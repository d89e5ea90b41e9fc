#include "image/local/identity.h"

#include "image/files/file.h"
#include "image/local/guarded.h"
#include "image/wire.h"

namespace ferry::image::local {

Result<std::optional<Originals>> Originals::read(const StoredRoot& root) {
  Result<FileStates> listed =
      read_states(root.file(root.record.generation == 1 ? "origin" : "ids"));
  if (is_missing(listed)) return std::nullopt;
  const FileStates originals = FERRY_TRY(std::move(listed));
  Originals found;
  for (const auto& [path, copy] : FERRY_TRY(read_states(root.file("arrived")))) {
    if (const auto original = originals.find(path); original != originals.end())
      found.originals_[key_of(path, identity_of(copy))] = identity_of(original->second);
  }
  return found;
}

Identity Originals::of(const std::string& path, Identity copy) const {
  const auto found = originals_.find(key_of(path, copy));
  return found != originals_.end() ? found->second : Identity();
}

Originals::Key Originals::key_of(const std::string& path, Identity copy) {
  return {copy, copy.born == Duration() ? digest_of(as_bytes(path)) : 0};
}

Result<std::string> read_first_mount(const StoredRoot& root) {
  Result<std::string> point = read_guarded(root.file("mount"));
  return is_missing(point) ? std::string() : std::move(point);
}

}  // namespace ferry::image::local
