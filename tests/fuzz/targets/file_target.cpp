#include "tests/fuzz/targets/file_target.hpp"

#include <fstream>

#include "base/files.hpp"

namespace ras::fuzz {

void replace_file(const Path& path, std::string_view content) {
  // Truncating a file would make ext4 flush it.
  std::filesystem::remove(path);
  std::ofstream(path) << content;
}

FuzzTarget make_file_target(std::string_view name, const std::function<void(const Path&)>& load,
                            const std::function<Texts()>& make_texts) {
  const auto run = [load](ByteView input) {
    static const TemporaryDirectory directory;
    const Path path = directory.get_path() / "input";
    replace_file(path, as_text(input));
    load(path);
    return true;
  };
  const auto make_seeds = [make_texts] {
    std::vector<Bytes> seeds;
    for (const std::string& text : make_texts()) {
      seeds.emplace_back(text.begin(), text.end());
    }
    return seeds;
  };
  return {name, run, make_seeds};
}

}  // namespace ras::fuzz
