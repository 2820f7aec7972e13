#pragma once

#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::fuzz {

using Path = std::filesystem::path;
using Texts = std::vector<std::string>;

void replace_file(const Path& path, std::string_view content);

/// A target for a parser that reads a path.
FuzzTarget make_file_target(std::string_view name, const std::function<void(const Path&)>& load,
                            const std::function<Texts()>& make_texts);

}  // namespace ras::fuzz
