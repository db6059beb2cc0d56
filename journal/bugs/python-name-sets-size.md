# A name in the Python client changed a car list's size

**Found by** a model that tested the clients after 0.5.0.

**Symptom and cause.** A node took a car list's size from `name`, so `submit_job(Path("ferry-5x5.csv"), name="From the 6x6")` solved another lot, and other names were refused.

**Fix.** The parameter `file_stem` separates the two, and the client sends it beside a name.

**Test.** `test_file_name_gives_the_name_and_the_size_of_a_car_list`.
