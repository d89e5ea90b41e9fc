#include "image/files/scratch.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "image/files/contents.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

struct Item {
  std::string path;  // within the folder
  std::uint32_t mode = 0;
  Stamp stamp;
  std::string target;  // of a symbolic link, or an earlier name of the same file

  bool has_contents() const { return S_ISREG(mode) && target.empty(); }
};

Result<std::vector<Item>> list_items(const std::string& folder) {
  std::vector<Item> items;
  std::map<ino_t, std::string> first_names;
  std::error_code error;
  std::filesystem::recursive_directory_iterator entry(folder, error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    const std::string& path = entry->path().native();
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0) return fail_errno("cannot read {}", path);
    Item& item =
        items.emplace_back(Item{path.substr(folder.size()), status.st_mode, stamp_of(status)});
    if (S_ISLNK(item.mode)) item.target = FERRY_TRY(read_link(path));
    if (S_ISREG(item.mode) && !first_names.emplace(status.st_ino, item.path).second) {
      item.target = first_names[status.st_ino];
    }
  }
  if (error) return fail("cannot list its TMPDIR: {}", error.message());
  return items;
}

int make_item(const std::string& folder, const Item& item) {
  const std::string path = folder + item.path;
  if (S_ISDIR(item.mode)) return mkdir(path.c_str(), 0700);
  if (S_ISLNK(item.mode)) return symlink(item.target.c_str(), path.c_str());
  if (!item.target.empty()) return link((folder + item.target).c_str(), path.c_str());
  return mknod(path.c_str(), (item.mode & S_IFMT) | 0600, 0);
}

}  // namespace

Result<> send_folder(Stream& stream, const std::string& folder) {
  const std::vector<Item> items = FERRY_TRY(list_items(folder));
  FERRY_TRY(send_message(stream, items));
  for (const Item& item : items) {
    if (!item.has_contents()) continue;
    const Fd file = FERRY_TRY(open_file(folder + item.path, O_RDONLY));
    FERRY_TRY(send_contents(stream, file.get(), item.stamp.size, "$TMPDIR" + item.path));
  }
  return {};
}

Result<> receive_folder(Stream& stream, const std::string& folder) {
  const auto items = FERRY_TRY(receive_message<std::vector<Item>>(stream));
  for (const Item& item : items) {
    const std::string name = "$TMPDIR" + item.path;
    if (make_item(folder, item) != 0) return fail_errno("cannot make {}", name);
    if (!item.has_contents()) continue;
    const Fd file = FERRY_TRY(open_file(folder + item.path, O_WRONLY));
    FERRY_TRY(receive_contents(stream, file.get(), item.stamp, name));
  }
  // A folder's own permissions last, as they may bar the way to what is in it.
  for (auto item = items.rbegin(); item != items.rend(); ++item) {
    if (!S_ISLNK(item->mode)) chmod((folder + item->path).c_str(), item->mode & ALLPERMS);
    if (S_ISDIR(item->mode)) set_modified(folder + item->path, item->stamp.modified);
  }
  return {};
}

}  // namespace ferry::image
