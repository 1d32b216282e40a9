# What backups cost

## Which groups may omit their light members

A model of Gridwell's ranking counted the groups that would be unavailable after a restore of all partitions.
A group omits if its previous cut-off exceeds a share of the median cut-off.
