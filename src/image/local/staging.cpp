#include "image/local/staging.h"

#include <fcntl.h>

#include "image/local/paths.h"
#include "image/local/readable_copy.h"
#include "image/local/tree_receiver.h"
#include "image/local/tree_sender.h"

namespace ferry::image::local {

Result<> send_files(Stream& stream, const StoredRoot& root, const std::set<std::string>& paths) {
  std::set<std::string> wanted{"."};
  for (std::string path : paths) {
    while (wanted.insert(path).second) path = directory_of(path);
  }
  const auto copy = FERRY_TRY(ReadableCopy::open(root));
  Tree& tree = copy->tree();
  std::erase_if(tree, [&](const Directory& each) { return !wanted.contains(each.path); });
  for (Directory& directory : tree) {
    std::erase_if(directory.entries, [&](const Entry& entry) {
      return !wanted.contains(joined(directory.path, entry.name));
    });
  }
  TreeSender sender(copy->top(), {.root = root.record.root, .job_started = Duration::max()});
  return sender.send(stream, std::move(tree), Writers());
}

Result<std::set<std::string>> receive_files(Stream& stream, const std::string& directory,
                                            const std::string& root, const OnWritten& on_written) {
  TreeReceiver receiver = FERRY_TRY(TreeReceiver::create(directory, root));
  std::set<std::string> warnings;
  const AcceptedLosses none;
  FERRY_TRY(receiver.receive(stream, {none, warnings}, on_written));
  FERRY_TRY(receiver.sync());
  return warnings;
}

}  // namespace ferry::image::local
