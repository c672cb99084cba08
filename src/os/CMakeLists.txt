find_package(absl REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(OpenSSL 3 REQUIRED GLOBAL)
neap_part(os USES neap_io absl::strings nlohmann_json::nlohmann_json OpenSSL::SSL uring
          TESTS_USE neap_sim)
