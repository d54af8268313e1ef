# The archived objects of a removed cascade stay

**Found.** A model tester of the exit group noticed it in the code. It was not run.

**Cause.** A relay deletes nothing of a cascade that it no longer serves, since a forced removal may be a mistake. It logs that
the operator can delete the cascade's data directory, and the guide did not mention the archive.

**Fix.** The guide names the archive's path too. The program is unchanged: the objects are sealed, and nothing reads them.
